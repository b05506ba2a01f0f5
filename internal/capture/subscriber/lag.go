package subscriber

import (
	"context"
	"log/slog"
	"time"

	"github.com/rangefeed/rangefeed/internal/frontier"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	lagCheckInterval = 500 * time.Millisecond
	// A checkpoint that is older than behindAfter is logged, and again at each
	// behindLogInterval. It has caught up once it is half as old.
	behindAfter       = 2 * time.Second
	behindLogInterval = 10 * time.Second
)

// counts say why a Core has subscribed to ranges, in all.
type counts struct {
	// connections are streams begun. Each gains all the ranges that its store leads.
	connections uint64
	// gained ranges were claimed by a store, and dropped ones were read too slowly.
	gained, dropped uint64
}

// A lagLog says when the checkpoint is old, and why.
type lagLog struct {
	log *slog.Logger
	// since is when the checkpoint fell behind, or zero.
	since, loggedAt time.Time
	// counts are as of the last line or, for the first, of behindAfter or so before it.
	counts counts
	// earlier are the counts at the last few checks, oldest first.
	earlier []counts
}

func (l *lagLog) observe(now time.Time, age time.Duration, oldest frontier.Status, why string, counts counts) {
	behind := !l.since.IsZero()
	l.earlier = append(l.earlier, counts)
	if len(l.earlier) > int(behindAfter/lagCheckInterval)+2 {
		l.earlier = l.earlier[1:]
	}
	if !behind {
		l.counts = l.earlier[0]
	}
	switch {
	case age < behindAfter/2:
		if behind {
			l.log.Info("the checkpoint has caught up", "after", now.Sub(l.since).Round(100*time.Millisecond))
		}
		l.since = time.Time{}
	case !behind && age >= behindAfter, behind && now.Sub(l.loggedAt) >= behindLogInterval:
		attrs := []any{"age", age.Round(100 * time.Millisecond), "cause", oldest.Cause.Name(), "why", why}
		if oldest.Range != 0 {
			attrs = append(attrs, "range", oldest.Range, "store", oldest.Store)
		}
		if oldest.Txn != 0 {
			attrs = append(attrs, "transaction", oldest.Txn)
		}
		l.log.Warn("the checkpoint is behind", append(attrs, "streams_opened", counts.connections-l.counts.connections,
			"ranges_claimed", counts.gained-l.counts.gained, "ranges_dropped", counts.dropped-l.counts.dropped)...)
		if !behind {
			l.since = now
		}
		l.loggedAt, l.counts = now, counts
	}
}

// why puts in words what holds the keys of st. It can tell apart some cases that share a cause.
func (c *Core) why(st frontier.Status, now time.Time) string {
	s := c.streams[st.Store]
	switch {
	case st.Store == 0:
		return "no store has claimed the range"
	case st.Cause == pb.Cause_CAUSE_BROKEN_LINK:
		return "control hears the store, and this node does not: look at the link between the two"
	case s == nil:
		return "this node has no stream from the store"
	case s.delivering && now.Sub(s.heard) > quietAfter:
		return "this node is not reading the store, because it cannot take in changes fast enough: look at its disk and --memory"
	case s.amidFrame(now):
		return "a frame from the store is slow to arrive: look at the link to it"
	case now.Sub(s.heard) > quietAfter:
		return "the store has gone silent"
	case st.Cause == pb.Cause_CAUSE_LOCK:
		return "a transaction holds a lock"
	case st.Cause == pb.Cause_CAUSE_MERGING:
		return "the range is frozen for a merge"
	case st.Cause == pb.Cause_CAUSE_NO_QUORUM:
		return "the range has no leader that a quorum confirms"
	case st.Cause == pb.Cause_CAUSE_STALLED:
		return "the store's watermark stands still: look at its load, and whether it reaches the oracle"
	case !st.Following:
		return "the store is still sending the changes that this node has missed"
	}
	return "the store's watermarks move, but arrive late: this node or the network is too slow, or the store is"
}

// logLag checks the checkpoint's age until ctx ends. It goes by the oracle's clock
// and not this machine's, which may be far off.
func (s *Subscriber) logLag(ctx context.Context) {
	l := lagLog{log: s.cfg.Log}
	oracle, askedAt := s.cfg.From, time.Now()
	for sleep.For(ctx, lagCheckInterval) {
		// The last answer will do, with the time that has passed since, while it shows a sound checkpoint
		// or there is no other. A new timestamp would end the stores' rest.
		s.mu.Lock()
		age := oracle.Add(time.Since(askedAt)).Sub(s.core.Checkpoint())
		s.mu.Unlock()
		if oracle == s.cfg.From || age.Abs() >= behindAfter/2 {
			if ts, err := s.askOracle(ctx); err == nil {
				oracle, askedAt = ts, time.Now()
			}
		}
		now := time.Now()
		s.mu.Lock()
		oldest := s.core.Oldest(s.cfg.Span, now)
		why, counts := s.core.why(oldest, now), s.core.counts
		s.mu.Unlock()
		if ctx.Err() == nil {
			l.observe(now, oracle.Add(now.Sub(askedAt)).Sub(oldest.Resolved), oldest, why, counts)
		}
	}
}

func (s *Subscriber) askOracle(ctx context.Context) (timestamp.TS, error) {
	ctx, cancel := context.WithTimeout(ctx, lagCheckInterval)
	defer cancel()
	return s.cfg.Now(ctx)
}
