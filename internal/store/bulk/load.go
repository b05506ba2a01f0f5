package bulk

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A call proposes Raft entries of about entryBytes, and has up to entriesInFlight of them under way.
	entryBytes, entriesInFlight = 256 << 10, 4
	// permitTime is how long control's word that the cluster is being restored is relied on. A load
	// that comes just after the end only writes versions again that are there already.
	permitTime = time.Second
)

var errNoRoom = status.Error(codes.Aborted, "the stores' disks are nearly full: add stores, and run the restore again")

// A permit remembers when the cluster was last known to be under restore.
type permit struct {
	mu      sync.Mutex
	askedAt time.Time
}

func (p *permit) check(ctx context.Context, restoring func(context.Context) (bool, error)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.Sub(p.askedAt) > permitTime {
		if yes, err := restoring(ctx); err != nil || !yes {
			return cmp.Or(err, status.Error(codes.Aborted, "this cluster serves clients, and only one that is being restored takes loads"))
		}
		p.askedAt = now
	}
	return nil
}

// Load implements pb.BulkServer.
func (s *Server) Load(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	return s.checkAndLoad(ctx, req, txn.LoadChanges)
}

// A loader makes the command that writes some of a block's records.
type loader func([]change.Change) txn.Command

func (s *Server) checkAndLoad(ctx context.Context, req *pb.LoadRequest, as loader) (*pb.LoadResponse, error) {
	if err := s.cfg.Check(req.Target); err != nil {
		return nil, err
	}
	if err := s.permit.check(ctx, s.cfg.Restoring); err != nil {
		return nil, err
	}
	if err := change.Block(req.Changes).Check(); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return s.load(ctx, span.Span{Start: req.Start, End: req.End}, req.Changes, as)
}

// An entry is some changes that have been submitted.
type entry struct {
	firstKey []byte
	outcome  chan error
}

// load stops at the first entry that fails. Later ones may have taken effect, and are harmless to repeat.
func (s *Server) load(ctx context.Context, sp span.Span, rest change.Block, as loader) (*pb.LoadResponse, error) {
	var inFlight []entry
	var firstKey []byte
	for len(rest) > 0 || len(inFlight) > 0 {
		if len(rest) > 0 && len(inFlight) < entriesInFlight {
			var changes []change.Change
			if changes, rest = cutEntry(sp, rest); len(changes) > 0 {
				inFlight = append(inFlight, s.submit(s.unlessCutBack(as(changes))))
			}
			continue
		}
		oldest := inFlight[0]
		if inFlight = inFlight[1:]; firstKey == nil {
			firstKey = oldest.firstKey
		}
		select {
		case err := <-oldest.outcome:
			if err != nil && bytes.Equal(oldest.firstKey, firstKey) {
				return nil, err
			} else if err != nil {
				return &pb.LoadResponse{End: oldest.firstKey}, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &pb.LoadResponse{End: sp.End}, nil
}

// cutEntry takes the next entry's changes off a block, and passes over those outside sp.
func cutEntry(sp span.Span, block change.Block) (changes []change.Change, rest change.Block) {
	for size := 0; len(block) > 0 && size < entryBytes; {
		var r change.Record
		if r, block = block.Cut(); sp.Contains(r.Key()) {
			changes, size = append(changes, r.Change()), size+r.Size()
		}
	}
	return changes, block
}

func (s *Server) submit(c txn.Command) entry {
	e := entry{c.Keys[0], make(chan error, 1)}
	s.cfg.Submit([]*replica.Request{{Command: c, Done: func(refusal any, err error) {
		switch tooOld, _ := refusal.(*timestamp.TooOldError); {
		case tooOld != nil:
			err = tooOldError(tooOld)
		case err != nil:
			err = status.Error(codes.Unavailable, err.Error())
		case refusal == cutBack{}:
			err = status.Error(codes.Aborted, "the standby is being promoted without these changes")
		case refusal != nil: // A load has no reply of its own, and is refused like a prewrite for lack of room.
			err = errNoRoom
		}
		e.outcome <- err
	}}})
	return e
}

func tooOldError(e *timestamp.TooOldError) error {
	return status.Errorf(codes.Aborted, "the garbage-collection horizon, %s, has passed the backup's timestamp: restore into a new cluster", e.Horizon)
}
