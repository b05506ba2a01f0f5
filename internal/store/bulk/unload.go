package bulk

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// cutBack is the reply to a load that reaches above the lineage's FillUntil.
type cutBack struct{}

// unlessCutBack decides on the store's loop, so no load can get past an unloading by waiting on its way there.
func (s *Server) unlessCutBack(c txn.Command) txn.Command {
	load := c.Eval
	c.Eval = func(r *txn.Range) txn.Outcome {
		if until := s.cfg.FillUntil(); until != 0 && c.Latest > until {
			return txn.Outcome{Reply: cutBack{}, Certain: true}
		}
		return load(r)
	}
	return c
}

// Unload implements pb.BulkServer. It can miss a load that is still on its way through Raft, which the caller's count then finds.
func (s *Server) Unload(ctx context.Context, req *pb.LoadRequest) (*pb.LoadResponse, error) {
	if err := s.cfg.Check(req.Target); err != nil {
		return nil, err
	}
	if err := s.permit.check(ctx, s.cfg.Restoring); err != nil {
		return nil, err
	}
	sp, backup := span.Span{Start: req.Start, End: req.End}, timestamp.TS(req.Backup)
	var view engine.View
	var until timestamp.TS
	if err := s.atReplica(ctx, func(h *replica.Host) (err error) {
		if _, err = h.Reach(sp, nil); err == nil {
			view, _ = h.View()
			until = s.cfg.FillUntil() // The store takes no client's write while this is set, so the view has none.
		}
		return err
	}); err != nil {
		return nil, err
	}
	defer view.Close()
	if until == 0 {
		return nil, status.Error(codes.Aborted, "only a standby whose promotion has been cut back can be unloaded")
	}
	for _, walk := range []func(engine.Reader, span.Span, timestamp.TS, timestamp.TS, func(mvcc.Version, bool) bool) error{mvcc.Walk, mvcc.WalkTouches} {
		u := unloading{Server: s, backup: backup}
		if err := walk(view, sp, until, timestamp.Max, func(v mvcc.Version, within bool) bool {
			return !within || mvcc.CommitOf(v.TS, v.Start, backup) <= until || u.add(ctx, v)
		}); err != nil {
			return nil, err
		}
		if u.flush(ctx); u.err != nil {
			return nil, u.err
		}
	}
	return &pb.LoadResponse{End: sp.End}, nil
}

// An unloading gathers versions into entries, and stops at the first that fails.
type unloading struct {
	*Server
	backup   timestamp.TS
	versions []mvcc.Version
	bytes    int
	err      error
}

func (u *unloading) add(ctx context.Context, v mvcc.Version) bool {
	v.Key, v.Value = bytes.Clone(v.Key), nil
	if u.versions, u.bytes = append(u.versions, v), u.bytes+len(v.Key)+engine.VersionSuffixBytes; u.bytes >= entryBytes {
		u.flush(ctx)
	}
	return u.err == nil
}

func (u *unloading) flush(ctx context.Context) {
	if len(u.versions) == 0 {
		return
	}
	select {
	case u.err = <-u.submit(txn.Unload(u.versions, u.backup)).outcome:
	case <-ctx.Done():
		u.err = ctx.Err()
	}
	u.versions, u.bytes = nil, 0
}
