package replica

import (
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/admission"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// The loop never reads the engine. A request that needs old versions is parked while a
// [txn.Lookup] runs elsewhere, and is then evaluated again. See journal/parked-reads.md.

const (
	// Each class of admission has readers of its own, so that no flood of prewrites delays a commit.
	// Small prewrites have Limits.Readers, and every other class one part in readerShare of that.
	readerShare = 8
	// A reader is free again only in a later turn. So when lookups queue, it takes about this many keys at once.
	keysPerReading = 32
)

// A parkedLookup is a request that waits for the disk.
type parkedLookup struct {
	*txn.Lookup
	req   *Request
	since time.Duration
}

// readers run the lookups of one class.
type readers struct {
	busy    int
	waiting []parkedLookup
}

// take removes the first so many that wait.
func (rd *readers) take(n int) []parkedLookup {
	taken := slices.Clone(rd.waiting[:n])
	clear(rd.waiting[:n])
	rd.waiting = rd.waiting[n:]
	return taken
}

// wait returns for how long the oldest has been waiting for a reader.
func (rd *readers) wait(now time.Duration) time.Duration {
	if len(rd.waiting) == 0 {
		return 0
	}
	return now - rd.waiting[0].since
}

// lookedUp is what a request's lookups have found. A snapshot gives a range a new table, and keys
// that leave it and come back give it a new version. In both cases the applier may have missed writes.
type lookedUp struct {
	*txn.Past
	table   *txn.Table
	version uint64
}

// pastIn returns what req has had looked up, if that still holds in r.
func (req *Request) pastIn(r *replica) *txn.Past {
	if p := req.past; p != nil && p.table == r.table && p.version == r.desc.Version {
		return p.Past
	}
	req.forgetPast()
	return nil
}

// keepPast has req hold a past until it is answered, in whichever way.
func (req *Request) keepPast(r *replica, past *txn.Past) {
	if past != nil && req.past == nil {
		done := req.Done
		req.past = &lookedUp{past, r.table, r.desc.Version}
		req.Done = func(reply any, err error) {
			req.forgetPast()
			done(reply, err)
		}
	}
}

func (req *Request) forgetPast() {
	if req.past != nil {
		req.past.Close()
		req.past = nil
	}
}

func (sch *scheduler) awaitLookup(req *Request, lookup *txn.Lookup) {
	sch.counts.Lookups++
	rd := &sch.readers[req.class]
	rd.waiting = append(rd.waiting, parkedLookup{lookup, req, sch.clock.Now})
}

// startLookups divides the waiting lookups among the readers that are free.
func (sch *scheduler) startLookups() {
	for class := range admission.Classes {
		rd, limit := &sch.readers[class], sch.limits.Readers
		if class != admission.Beginning && class != admission.Reading {
			limit /= readerShare
		}
		for free := max(limit, 1) - rd.busy; free > 0 && len(rd.waiting) > 0; free-- {
			n := 0
			for keys := 0; n*free < len(rd.waiting) && keys < keysPerReading; n++ {
				keys += rd.waiting[n].Keys()
			}
			sch.lookUp(rd, rd.take(n))
		}
	}
}

func (sch *scheduler) lookUp(rd *readers, batch []parkedLookup) {
	rd.busy++
	view, horizon := sch.storage.disk.View(), sch.clock.Horizon
	sch.env.LookUp(func() {
		defer view.Close()
		for _, l := range batch {
			sch.must(l.Run(view, horizon))
		}
	}, func() {
		rd.busy--
		for _, l := range batch {
			l.Finish()
			sch.enqueue(l.req)
		}
	})
}

// refuseLateLookups treats the wait for a reader as the queue treats the wait for a turn.
func (sch *scheduler) refuseLateLookups() {
	for _, class := range admission.Refusable {
		for rd := &sch.readers[class]; rd.wait(sch.clock.Now) > sch.limits.Admission.MaxWait; {
			sch.refuse(rd.take(1)[0].req)
		}
	}
}
