package replica

import (
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/recent"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A restore gives the same rows to each replica of a range, and Raft's log has none of them. The leader ingests
// them first. Each other member then does so in the leader's term, once it has applied as much as the leader had.
//
// Once all have, every later replica of those keys has the rows too. Only a snapshot could take them away or start
// a replica without them. One that was opened before the leader's ingestion is no newer than what every member has
// applied, so Raft ignores it. One that is opened later comes from that leader, or from a later one, which had the rows
// before it left the term. Splits and merges keep a store's keys where they are.
//
// Until all have, the replicas differ. It is for the caller to try again, and to serve nobody meanwhile.

// ErrBehindLeader says that a follower has yet to apply what its leader had.
var ErrBehindLeader = errors.New("its replica is behind the leader")

// Reach returns where the leader of sp's range stands, if leader is nil and this store is it. Given
// that point, it returns it if this store's replica has reached it, and is still in its term.
func (h *Host) Reach(sp span.Span, leader *pb.LeaderPoint) (*pb.LeaderPoint, error) {
	h.driver.drain()
	r := h.replicas.holding(sp.Start)
	switch {
	case r == nil || span.CompareEnds(r.desc.End, sp.End) < 0:
		return nil, errors.New("no one range here has all of those keys")
	case leader == nil && r.serving():
		return h.pointOf(r), nil
	case leader == nil:
		return nil, &NotLeaderError{Range: r.rangeID}
	case r.rangeID != leader.Range || r.term != leader.Term:
		return nil, fmt.Errorf("range %d has changed its keys or its leader", leader.Range)
	case r.applied < leader.Applied:
		return nil, ErrBehindLeader
	}
	return leader, nil
}

func (h *Host) pointOf(r *replica) *pb.LeaderPoint {
	p := &pb.LeaderPoint{Range: r.rangeID, Term: r.term, Applied: r.applied, AllReady: true}
	for _, id := range r.desc.Replicas() {
		keepsUp := h.replication.caughtUp(r, id)
		if keepsUp && id != r.id {
			p.Followers = append(p.Followers, pb.StoreOf(id))
		}
		p.AllReady = p.AllReady && keepsUp && !h.peers.Full(id)
	}
	return p
}

// An Ingestion gathers rows of a backup. It may be filled from any goroutine.
type Ingestion struct {
	engine.Stage
	span   span.Span
	writer mvcc.Writer
	ts     timestamp.TS
	bytes  int
}

// NewIngestion prepares to take rows within sp.
func NewIngestion(e engine.Engine, sp span.Span) *Ingestion {
	b := mvcc.Bounds(engine.VersionPrefix, sp)
	b.Adds = true
	return &Ingestion{Stage: e.NewStage(b), span: sp}
}

// Add takes the next row. Their keys must ascend, and they must have one timestamp.
func (in *Ingestion) Add(row change.Change) error {
	size, err := in.writer.Stage(in.Stage, mvcc.Restored(row.Key, row.TS, mvcc.Put, row.Value))
	in.ts, in.bytes = row.TS, in.bytes+size
	return err
}

// Ingest adds a finished ingestion to this store's replica, if [Host.Reach] allows and all members are ready, since the point
// names only those that are. The rows are durable once wait has returned, which may be called from any goroutine.
func (h *Host) Ingest(in *Ingestion, leader *pb.LeaderPoint) (_ *pb.LeaderPoint, wait func(), err error) {
	if leader, err = h.Reach(in.span, leader); err == nil && !leader.AllReady {
		err = errors.New("a replica has ceased to be ready while the file was read")
	}
	if err != nil || in.bytes == 0 {
		return leader, func() {}, err
	}
	if in.ts < h.clock.Horizon { // A row could outlive its delete.
		return nil, nil, &timestamp.TooOldError{TS: in.ts, Horizon: h.clock.Horizon}
	}
	r := h.replicas.holding(in.span.Start)
	t := r.table
	t.Bytes, t.LastWrite, t.LastLoaded = t.Bytes+uint64(in.bytes), max(t.LastWrite, in.ts), max(t.LastLoaded, in.ts)
	t.Wrote(mvcc.Version{Kind: mvcc.Put, TS: in.ts}, in.bytes, t.LastWrite)
	r.tail = recent.Unknown(t.LastWrite)
	h.storage.save(r) // First, so that no crash leaves a version above the record's last write.
	h.storage.disk.Commit()
	h.storage.disk.Install(in.Stage, nil)
	h.storage.requestSync() // That raises the count of synced writes, by which a disk that lacks the rows is known.
	return leader, h.storage.disk.Sync(), nil
}
