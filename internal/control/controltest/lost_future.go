package controltest

import "github.com/rangefeed/rangefeed/proto/pb"

// HearLostFuture has the node hear a count of synced writes that a store's first start reported, and then lost when it was restored with its memory.
func (n *Node) HearLostFuture(store, count uint64) {
	conn, err := Dial(n.Address)
	if err != nil {
		n.t.Fatal(err)
	}
	defer conn.Close()
	Eventually(n.t, func() error {
		stream, err := pb.NewControlClient(conn).Attend(n.t.Context())
		if err != nil {
			return err
		}
		receipt := &pb.SyncReceipt{Count: count, Tag: 1}
		_ = stream.Send(&pb.Report{Greeting: &pb.Greeting{StoreId: store, Incarnation: 1}, Receipt: receipt}) // Recv says why not.
		for {
			if notice, err := stream.Recv(); err != nil || notice.Receipt.GetTag() == receipt.Tag {
				return err
			}
		}
	})
}
