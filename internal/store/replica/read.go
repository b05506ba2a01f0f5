package replica

import "github.com/rangefeed/rangefeed/internal/store/txn"

// startRead takes a view of the engine, and has out.Read answer req from it, off the loop.
func (sch *scheduler) startRead(req *Request, out txn.Outcome) {
	req.forgetPast() // Only the loop may.
	view, gather := sch.storage.disk.View(), out.Read
	read := func(room txn.Room) {
		reply, err := gather(view, room)
		view.Close()
		if !txn.GaveUp(err) {
			sch.must(err)
		}
		req.Done(reply, err)
	}
	if req.RunRead != nil {
		req.RunRead(out.ReadBytes, read)
	} else {
		sch.env.Read(func() { read(txn.AnyRoom) })
	}
}
