package uplink

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// The oracle only names the large batches of the log of decisions, once they are durable. A capture node has them
// relayed by another control node, which sends each as soon as it has it. If that one is late, the third
// is asked too, and then the oracle. Whichever answers first is kept. See journal/the-logs-queue.md.

const (
	// A relay may keep its follower waiting for minRelayPatience, beyond half of the time. That doubles with each
	// further node that is asked, since it may be the follower that is slow, and halves in each relayPatienceLife.
	minRelayPatience, maxRelayPatience, relayPatienceLife = 20 * time.Millisecond, 640 * time.Millisecond, time.Second
	// A batch that has not come in maxRelayWait is missed.
	maxRelayWait = 2 * time.Second
	// The oracle relays for oracleRelayLife at most, and then another node is tried again.
	oracleRelayLife = 2 * time.Second
)

// A relayPatience says when to ask a further node. Its times count from any fixed moment. It is a pure core.
type relayPatience struct {
	waited, at time.Duration // Less half of the time that has passed.
	limit      time.Duration
	changedAt  time.Duration // Of the limit.
}

// left returns how long a wait that begins now may last.
func (p *relayPatience) left(now time.Duration) time.Duration {
	for p.limit = max(p.limit, minRelayPatience); p.limit > minRelayPatience && now-p.changedAt >= relayPatienceLife; {
		p.limit, p.changedAt = p.limit/2, p.changedAt+relayPatienceLife
	}
	p.waited, p.at = max(p.waited-(now-p.at)/2, 0), now
	return 2 * max(p.limit-p.waited, 0)
}

// served ends the wait.
func (p *relayPatience) served(now time.Duration) { p.waited, p.at = p.waited+(now-p.at)/2, now }

// exhausted ends it too.
func (p *relayPatience) exhausted(now time.Duration) {
	*p = relayPatience{at: now, limit: min(2*p.limit, maxRelayPatience), changedAt: now}
}

// relays fetches the large batches that one oracle names.
type relays struct {
	link    *Link
	ctx     context.Context // The streams last no longer.
	began   time.Time
	streams sync.WaitGroup
	// sources has the other control nodes, in the same order for every follower, and then the oracle.
	sources  []*control
	arrivals chan relayed
	patience relayPatience
	current  *relay // Nil unless it has brought the last batch.
}

// A relay is one stream.
type relay struct {
	source  *control
	request *pb.RelayRequest
	opened  time.Time
	end     context.CancelFunc
}

// A relayed is a stream's next entry. Without one, the stream has failed.
type relayed struct {
	by    *relay
	entry *pb.LogEntry
}

func (l *Link) relaysFor(ctx context.Context, oracle *control) *relays {
	peers := slices.DeleteFunc(slices.Clone(l.controls), func(c *control) bool { return c == oracle })
	slices.SortFunc(peers, func(a, b *control) int { return cmp.Compare(a.address, b.address) })
	return &relays{link: l, ctx: ctx, began: time.Now(), sources: append(peers, oracle), arrivals: make(chan relayed)}
}

// fetch returns the batch that an entry of the oracle's message names, or nil if no node sends it in time.
func (r *relays) fetch(named *pb.LogEntry, in *pb.DecisionNews) *pb.DecisionBatch {
	request := &pb.RelayRequest{ClusterId: r.link.ClusterID(), Segment: named.Segment, Number: named.Number, Tagged: in.Tagged}
	untried := slices.Clone(r.sources)
	if peers := len(untried) - 1; peers > 0 {
		turn := int(in.Turn) % peers
		untried[0], untried[turn] = untried[turn], untried[0]
	}
	var open []*relay
	if kept := r.keep(request); kept != nil {
		open, untried = append(open, kept), slices.DeleteFunc(untried, func(c *control) bool { return c == kept.source })
	}
	defer func() {
		for _, other := range open {
			if other != r.current {
				other.end()
			}
		}
	}()
	askAnother := func() {
		if len(untried) > 0 {
			open, untried = append(open, r.open(untried[0], request)), untried[1:]
		}
	}
	if len(open) == 0 {
		askAnother()
	}
	late, missed := time.NewTimer(r.patience.left(time.Since(r.began))), time.After(maxRelayWait)
	for len(open) > 0 {
		select {
		case a := <-r.arrivals:
			switch i := slices.Index(open, a.by); {
			case i < 0 || a.entry != nil && a.entry.Number < named.Number: // The follower has missed that one's name.
			case a.entry.GetNumber() == named.Number && !a.by.source.refused.Load():
				r.patience.served(time.Since(r.began))
				r.current = a.by
				return a.entry.Batch
			default:
				a.by.end()
				open = slices.Delete(open, i, i+1)
				askAnother()
			}
		case <-late.C:
			r.patience.exhausted(time.Since(r.began))
			late.Reset(r.patience.left(time.Since(r.began)))
			askAnother()
		case <-missed:
			return nil
		case <-r.ctx.Done():
			return nil
		}
	}
	return nil
}

// keep takes the current relay, and returns it if it should serve a request too.
func (r *relays) keep(request *pb.RelayRequest) *relay {
	kept, last := r.current, len(r.sources)-1
	if r.current = nil; kept == nil {
		return nil
	}
	relieved := last > 0 && kept.source == r.sources[last] && time.Since(kept.opened) > oracleRelayLife
	if relieved || kept.request.Segment != request.Segment || kept.request.Tagged != request.Tagged {
		kept.end()
		return nil
	}
	return kept
}

func (r *relays) open(source *control, request *pb.RelayRequest) *relay {
	ctx, end := context.WithCancel(r.ctx)
	opened := &relay{source: source, request: request, opened: time.Now(), end: end}
	r.streams.Go(func() {
		stream, err := pb.NewDecisionsClient(source.conn).Relay(ctx, request)
		for failed := false; !failed; {
			var entry *pb.LogEntry
			if err == nil {
				entry, err = stream.Recv()
			}
			select {
			case r.arrivals <- relayed{opened, entry}:
				failed = err != nil
			case <-ctx.Done():
				return
			}
		}
	})
	return opened
}
