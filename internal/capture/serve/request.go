package serve

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/capture/cursor"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// clockGrace is how far ahead of the oracle a timestamp may be and still be
// waited for. The present, written in RFC 3339, means the end of this millisecond.
const clockGrace = 3 * time.Millisecond

// recently is how long ago a new consumer's until may be, and still count as its present.
const recently = time.Minute

// A request is a feed as asked for, over either protocol.
type request struct {
	cursor.Request
	hasFrom        bool
	history        string // Of From, if it was given.
	before         bool
	snapshot       bool
	snapshotAfter  []byte
	snapshotOnly   bool
	rolling        bool // The kind of snapshot.
	snapshotResume string
	consumer       string
	ifNew          ifNew
	sink           bool
	deletions      *uint64
	acceptLoss     []string
	slots          *pb.FeedSlots   // Those of a group's worker.
	interval       time.Duration   // The least between two checkpoints.
	after          change.Position // The last change that the reader has had, if that lies above From.
	// earlierClient is a Go client that parses histories to merge shards, and would refuse a loaded one.
	earlierClient bool
	// forEvidence is for a count that goes into a position, and so may overlap any loss.
	forEvidence bool
	// newConsumer says that the consumer has acknowledged nothing. It is set by admit.
	newConsumer bool
	// warning names a part of the request that has no effect. It too is set by admit.
	warning string
	// lostRanges says that From lies before a loss of ranges. It is set by settleHistory.
	lostRanges bool
	// headOnly asks how a feed would begin, and so must create no consumer.
	headOnly bool
	// forMerge is from another node, for a feed that it has admitted. It creates no consumer either.
	forMerge bool
	// kept is for an audit that may begin below the horizon.
	kept bool
	// shard, unless it is zero, limits the feed to the node's own changes.
	shard  change.Partition
	remote string

	// Once it is admitted: the timeline in which it was, and the position of From.
	timeline uint64
	start    timeline.Position
	// loaded is for the positions of its whole checkpoints.
	loaded timestamp.TS
	// holdLeft is how long its consumer's hold had yet to last.
	holdLeft time.Duration
}

func (r *request) evidenceKeys() timeline.Keys { return timeline.KeysOf(r.Keys, r.Partition) }

// owner is what the hold of r's consumer records of it.
func (r *request) owner() uint64 {
	if r.sink {
		return pb.SinkOwner
	}
	return max(xxhash.Sum64String(string(r.evidenceKeys())), pb.SinkOwner+1)
}

func (r *request) keys() backfill.Keys { return backfill.Keys{Set: r.Keys, Partition: r.Partition} }

// clientKeys returns r's keys as a client asks for them. Several spans can only
// have come from prefixes, each of which is the start of its span.
func (r *request) clientKeys() client.Keys {
	keys, spans := client.Keys{Partition: r.Partition}, r.Keys.Spans()
	if len(spans) == 1 {
		keys.Start, keys.End = spans[0].Start, spans[0].End
		return keys
	}
	for _, sp := range spans {
		keys.Prefixes = append(keys.Prefixes, sp.Start)
	}
	return keys
}

// check finds the mistakes that need no knowledge of the cluster.
func (r *request) check() error {
	switch {
	case r.hasFrom && r.Until < r.From:
		return httpapi.BadRequest("until (%s) is below from (%s)", r.Until, r.From)
	case strings.Contains(r.history, "~"):
		return httpapi.BadRequest("this history is a client's, from between two checkpoints, and only that client can resume from it; " +
			"the part before its ~ is that of the checkpoint, after which some changes come again, or of a snapshot that is not complete")
	case r.history != "" && !r.hasFrom:
		return httpapi.BadRequest("history belongs to a checkpoint, so it needs that checkpoint's ts as from")
	case r.skipsRows():
		return errSkipsRows
	case len(r.snapshotAfter) > 0 && (!r.snapshot || !r.hasFrom):
		return httpapi.BadRequest("snapshot_after resumes a snapshot, so it needs snapshot=true and that snapshot's from")
	case r.snapshotResume != "" && (!r.rolling || !r.hasFrom):
		return httpapi.BadRequest("snapshot_resume resumes a rolling snapshot, so it needs snapshot=rolling, and the last checkpoint or else the feed's start as from")
	case r.rolling && len(r.snapshotAfter) > 0 && r.snapshotResume == "":
		return httpapi.BadRequest("a rolling snapshot's rows come in no order, so snapshot_after needs the last progress's resume as snapshot_resume")
	case len(r.snapshotResume) > maxResumeBytes:
		return errDamagedResume
	case r.interval < 0 || r.interval > change.MaxInterval:
		return httpapi.BadRequest("interval must be from 0s to %s, not %s; to save your place less often, pass over some checkpoints", change.MaxInterval, r.interval)
	case r.after.TS != 0 && (!r.hasFrom || r.snapshot || r.Order == cursor.ByKey || !r.after.Inside()):
		return httpapi.BadRequest("resuming after a change needs its key, and the last checkpoint as from; it excludes a snapshot and order=key")
	case r.slots != nil && (!r.hasFrom || r.consumer != "" || r.rolling || r.shard.Of != 0 || r.Order == cursor.ByKey):
		return httpapi.BadRequest("slots needs its assignment's from, and excludes consumer, order=key and a rolling snapshot")
	case r.slots.Check() != nil:
		return httpapi.BadRequest("%v", r.slots.Check())
	case r.kept && r.shard.Of != 0:
		return httpapi.BadRequest("kept counts the stores' changes, so it excludes shard")
	case r.ifNew.given() && r.consumer == "":
		return httpapi.BadRequest("if_new needs a consumer")
	case r.ifNew.given() && r.snapshot && !r.hasFrom:
		return httpapi.BadRequest("snapshot is for every start and if_new for the first, so give only one of them")
	case r.snapshotOnly && !r.snapshot && !r.ifNew.given(), (r.snapshot || r.ifNew.snapshot) && r.shard.Of != 0:
		return httpapi.BadRequest("snapshot_only needs snapshot, and shard excludes it")
	}
	if r.consumer != "" {
		if err := checkName(r.consumer); err != nil {
			return err
		}
	}
	if p := r.Partition; p.Index >= max(p.Of, 1) {
		return httpapi.BadRequest("partition %d/%d does not exist: they count from 0", p.Index, p.Of)
	}
	_, err := r.resumePoint()
	return err
}

// authorize decides whether the caller in ctx may read what r asks for. Every
// feed, snapshot and audit passes it before anything is read.
func (r *request) authorize(ctx context.Context) error {
	if r.consumer != "" {
		if err := node.CheckConsumer(ctx, r.consumer); err != nil {
			return err
		}
	}
	if r.rolling && len(r.snapshotAfter) > 0 { // The feed looks that key up, and its answer depends on what it finds.
		if err := node.CheckKeys(ctx, span.Only(span.Key(r.snapshotAfter))); err != nil {
			return err
		}
	}
	return node.CheckKeys(ctx, r.Keys)
}

// admit checks r and settles where it starts.
func (s *Server) admit(ctx context.Context, r *request) error {
	if err := r.check(); err != nil {
		return err
	}
	if err := r.authorize(ctx); err != nil {
		return err
	}
	if r.shard.Of != 0 && r.shard != s.cfg.Shard {
		return httpapi.Unavailable("this node now holds shard %d/%d", s.cfg.Shard.Index, s.cfg.Shard.Of)
	}
	if err := s.settle(ctx, r); err != nil {
		return err
	}
	return s.checkSweepable(r)
}

// settle checks r against the cluster.
func (s *Server) settle(ctx context.Context, r *request) error {
	return s.askControl(ctx, func(ctx context.Context) error {
		select {
		case <-s.cfg.Started:
			return s.settleFrom(ctx, r)
		case <-ctx.Done():
			return httpapi.Unavailable("this capture node is not serving yet, and its log says what it waits for; try again")
		}
	})
}

func (s *Server) settleFrom(ctx context.Context, r *request) error {
	var now, horizon timestamp.TS
	var hold *pb.Hold
	var mayBeLost bool
	if !r.hasFrom && r.ifNew.from != nil {
		r.From = *r.ifNew.from // Unless the name turns out to exist.
	}
	g, gctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		// In this order, so that a default from is never below the horizon.
		if horizon, err = s.cfg.Control.Horizon(gctx); err == nil {
			now, err = s.nowAtLeast(gctx, r.From)
		}
		return err
	})
	if r.consumer != "" {
		g.Go(func() (err error) {
			hold, err = s.cfg.Control.Consumer(gctx, r.consumer)
			mayBeLost = errors.Is(err, uplink.ErrConsumerMayBeLost)
			if errors.Is(err, uplink.ErrNoConsumer) {
				return nil
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := s.chooseBeginning(ctx, r, hold, mayBeLost); err != nil {
		return err
	}
	horizon, err := s.horizonFor(ctx, r, hold, horizon)
	if err != nil {
		return err
	}
	givenFrom := r.hasFrom || hold == nil && r.ifNew.from != nil
	switch {
	case givenFrom:
	case hold != nil && (timestamp.TS(hold.Ts) >= horizon || !r.snapshot || r.ifNew.snapshot):
		r.From = timestamp.TS(hold.Ts)
	default:
		// Also for a consumer that fell behind the horizon, and has come back
		// for the snapshot that its refusal told it to take.
		if now, err = s.cfg.Control.Checked(ctx, now); err != nil {
			return err
		}
		view, _ := s.cfg.Control.View()
		r.From = min(now, view.Lineage.Final())
		if r.consumer != "" && (r.ifNew.snapshot || r.ifNew.now && r.Until.Add(recently) > r.From) { // A job has chosen its until before this call.
			r.From = min(r.From, r.Until)
		}
	}
	// A position of another history may also be ahead of the oracle or below the
	// horizon, and the advice for those would hide what has happened.
	if err := s.settleHistory(ctx, r, horizon, now); err != nil {
		return err
	}
	if err := hold.Admit(r.owner()); err != nil && !r.forMerge {
		return nameTaken(err.Error())
	}
	switch {
	case r.hasFrom && r.From > now:
		return httpapi.BadRequest("from (%s) is ahead of the oracle (%s)", r.From, now)
	case givenFrom && r.From > now:
		return httpapi.BadRequest("if_new (%s) is ahead of the oracle (%s)", r.From, now)
	case r.Until < r.From:
		return httpapi.BadRequest("until (%s) is below from, which defaults to %s; give a from to read the past", r.Until, r.From)
	case r.From < horizon && !r.kept:
		if timestamp.TS(hold.GetExpires()) > now && !r.headOnly && !r.forMerge {
			// Control keeps history in case this consumer had read on. If it is not told otherwise, that ends by itself.
			_, _ = s.cfg.Control.StartConsumer(ctx, r.consumer, r.From, &pb.Claim{Refused: true}, r.deletions)
		}
		return tooOld(r.From, horizon)
	case !r.hasFrom && !r.snapshot && hold.LacksRows():
		return snapshotUnfinished(hold)
	}
	if err := s.checkLosses(r); err != nil {
		return err
	}
	if !r.hasFrom && hold.GetInDoubt() && (!r.snapshot || r.ifNew.snapshot) {
		return nameInDoubt(hold)
	}
	return s.startConsumer(ctx, r, hold, horizon, now)
}

// startConsumer records where a consumer with no acknowledgement starts, before
// anything is sent to it. If it then restarts without a from it starts there
// again, and not at a later present with the changes in between skipped.
// It also records whose the name is, and holds history for one that has been left behind.
func (s *Server) startConsumer(ctx context.Context, r *request, hold *pb.Hold, horizon, now timestamp.TS) error {
	r.newConsumer = r.consumer != "" && (hold == nil || hold.Provisional)
	at := timestamp.TS(hold.GetTs())
	recorded := hold.GetOwner() != 0 && at >= horizon && (!hold.Provisional || at <= r.From)
	if r.consumer == "" || r.headOnly || r.forMerge {
		return nil
	}
	claim := &pb.Claim{Owner: r.owner(), Resumes: !r.hasFrom, PartialThrough: uint64(r.snapshotMark(hold, now))}
	var err error
	if s.claimKeys(r, hold, claim) || !recorded || hold.PartialThrough < claim.PartialThrough {
		hold, err = s.cfg.Control.StartConsumer(ctx, r.consumer, r.From, claim, r.deletions)
	}
	r.holdLeft = timestamp.TS(hold.GetExpires()).Sub(now)
	if r.snapshot {
		r.loaded = timestamp.TS(hold.GetPartialThrough())
	}
	if refused, _ := errors.AsType[*uplink.RefusedError](err); refused != nil && refused.Code == codes.FailedPrecondition {
		return nameTaken(refused.Message)
	}
	if err == nil && !r.hasFrom && timestamp.TS(hold.Ts) != r.From && timestamp.TS(hold.Ts) >= horizon {
		return s.settleFrom(ctx, r) // Another request has created or moved it meanwhile.
	}
	return err
}

func (s *Server) now(ctx context.Context) (now timestamp.TS, err error) {
	err = s.askControl(ctx, func(ctx context.Context) error {
		if now, err = s.cfg.Control.Timestamp(ctx); err == nil {
			now, err = s.cfg.Control.Checked(ctx, now)
		}
		return err
	})
	view, _ := s.cfg.Control.View()
	return min(now, view.Lineage.Final()), err // Callers begin or end a feed there.
}

// nowAtLeast returns a fresh timestamp, which is above ts unless that is more
// than clockGrace ahead.
func (s *Server) nowAtLeast(ctx context.Context, ts timestamp.TS) (timestamp.TS, error) {
	now, err := s.cfg.Control.Timestamp(ctx)
	if err != nil || ts <= now || ts > now.Add(clockGrace) {
		return now, err
	}
	time.Sleep(clockGrace + time.Millisecond)
	return s.cfg.Control.Timestamp(ctx)
}

// spansShards reports whether r has keys beyond the node's shard.
func (s *Server) spansShards(r *request) bool { return !s.cfg.Shard.Covers(r.Partition) }
