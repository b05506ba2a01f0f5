package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A race reads one shard. It begins with one stream, adds a second from another
// node as its [Hedge] says, and hands out what either brings first. It fails only with its last stream.
type race struct {
	conn *connection
	req  *pb.FeedRequest
	// partial says that the feed is merged with other shards'. Its histories then have no evidence.
	partial bool

	legs     []*leg              // One or two, the older first.
	leader   atomic.Pointer[leg] // It brought the last checkpoint.
	arrivals chan legArrival
	alarm    *time.Timer
	seeking  bool
	helped   bool // The younger leg has been well ahead.
	tempo    tempo

	mu     sync.Mutex // Held to change splice, and by other goroutines to read it.
	splice splice
}

// A leg is one node's stream in a race.
type leg struct {
	*stream
	node captureNode
	*strand
	standing
}

// A legArrival is a leg's next batch or its end, or else the outcome of a search, with the leg that it has opened, if any.
type legArrival struct {
	leg    *leg
	batch  Batch
	err    error
	sought bool
}

func (conn *connection) startRace(first *stream, node captureNode, req *pb.FeedRequest, partial bool) *race {
	r := &race{conn: conn, req: proto.CloneOf(req), partial: partial, arrivals: make(chan legArrival), alarm: time.NewTimer(0)}
	r.splice = newSplice(first.from, req.GetKeyOrder())
	r.splice.history, r.splice.skipsTo = first.history, Timestamp(req.GetAfterTs())
	r.tempo = tempo{interval: time.Duration(req.GetIntervalMs()) * time.Millisecond, gap: idleGap}
	r.req.AfterTs, r.req.AfterKey, r.req.IfNew = 0, nil, ""
	l := &leg{stream: first, node: node, strand: r.splice.fork()}
	r.legs = []*leg{l}
	r.leader.Store(l)
	conn.tasks.Go(func() { r.run(l) })
	return r
}

// run passes on what a leg brings, until it fails or is given up.
func (r *race) run(l *leg) {
	l.raced = true
	for a := (legArrival{leg: l}); a.err == nil; {
		if a.batch, a.err = l.next(); !r.post(a) {
			return
		}
	}
}

func (r *race) post(a legArrival) bool {
	select {
	case r.arrivals <- a:
		return true
	case <-r.conn.ctx.Done():
		return false
	}
}

func (r *race) next() (Batch, error) {
	began := time.Now()
	for now := began; ; {
		var b Batch
		var err error
		before := now
		select {
		case <-r.conn.ctx.Done():
			return Batch{}, r.conn.ctx.Err()
		case <-r.alarm.C:
			now = time.Now()
			r.alarm.Reset(min(r.tempo.lead(), muteAfter) / 2)
		case a := <-r.arrivals:
			now = time.Now()
			b, err = r.take(a, now)
		}
		if r.tempo.waited += now.Sub(before); err != nil {
			return Batch{}, err
		}
		if !b.empty() {
			began = now
		}
		if r.steer(now, now.Sub(began)); !b.empty() {
			return b, nil
		}
	}
}

// take returns the part of an arrival that is to be handed out.
func (r *race) take(a legArrival, now time.Time) (Batch, error) {
	switch {
	case a.sought:
		r.admit(a.leg, a.err, now)
		return Batch{}, nil
	case !slices.Contains(r.legs, a.leg):
		r.conn.relay.charge(-a.batch.bytes())
		return Batch{}, nil
	case a.err != nil:
		return Batch{}, r.lose(a.leg, a.err, now)
	}
	leads := a.leg == r.leader.Load()
	c := a.batch.Checkpoint
	tooSoon := c != nil && !leads && now.Sub(r.tempo.lastAt) < r.tempo.interval && uint64(c.TS) != r.req.GetUntil()
	r.mu.Lock()
	b, err := r.splice.take(a.leg.strand, a.batch, tooSoon)
	r.mu.Unlock()
	if errors.Is(err, errNodesDiffer) {
		r.conn.client.cfg.Log.Warn("two capture nodes have sent different changes; resuming from the last checkpoint", "node", a.leg.address)
	}
	if err != nil {
		return Batch{}, err
	}
	if r.conn.relay.charge(b.bytes() - a.batch.bytes()); !leads {
		b.Heartbeat = nil
	}
	if b.empty() {
		a.batch.Release()
	}
	if b.Checkpoint != nil {
		r.leader.Store(a.leg)
		// If two streams fall ever further behind, the reader's own link may be too narrow for both.
		if r.tempo.arrived(b.Checkpoint.TS, now) && len(r.legs) == 2 && r.conn.client.cfg.Hedge != HedgeAlways {
			r.helped = false
			r.drop(r.rival(a.leg), now)
		}
	}
	return b, nil
}

func (r *race) rival(l *leg) *leg { return r.legs[1-slices.Index(r.legs, l)] }

// lose returns nil if the race can go on without a leg that has ended.
func (r *race) lose(l *leg, err error, now time.Time) error {
	node, passing := errors.AsType[*nodeError](err)
	_, broken := errors.AsType[*BrokenFeedError](err)
	switch {
	case passing && len(r.legs) == 2:
		r.conn.client.cfg.Log.Warn("capture node failed; going on with another", "node", node.address, "error", node.err)
		r.conn.client.noteFailure(node)
		r.drop(l, now)
		return nil
	case passing || broken || r.splice.level(l.strand):
		return err
	}
	return errAskAgain // The refusal is of an earlier position than the Reader's.
}

func (r *race) admit(l *leg, err error, now time.Time) {
	if r.seeking = false; err != nil {
		r.tempo.ended(false, now)
	}
	if l == nil {
		return
	}
	r.legs, r.helped = append(r.legs, l), false
	for _, l := range r.legs {
		l.standing = standing{keptUntil: now.Add(trialTime)}
		l.rivalled.Store(true)
	}
}

func (r *race) drop(l *leg, now time.Time) {
	if l == r.legs[0] {
		r.conn.reconnects.Add(1)
	}
	l.fail(errAskAgain)
	r.forget(l.strand)
	kept := r.rival(l)
	kept.rivalled.Store(false)
	r.legs = []*leg{kept}
	r.leader.Store(kept)
	r.tempo.ended(r.helped, now)
}

// steer adds or drops a leg. The caller has been waiting for so long.
func (r *race) steer(now time.Time, waiting time.Duration) {
	always := r.conn.client.cfg.Hedge == HedgeAlways
	if len(r.legs) == 2 {
		if i := slices.IndexFunc(r.legs, func(l *leg) bool { return len(l.repeats) > maxSplicedEarly }); i >= 0 {
			r.drop(r.legs[i], now)
		} else if !always {
			r.judge(now)
		}
		return
	}
	only := r.legs[0]
	quiet := only.quietFor(now)
	overdue := waiting > r.tempo.patience()
	// With bytes coming, a message is long for the link, and a second stream would only share that.
	longMessage := quiet > r.tempo.lead() && only.shared.heardWithin(r.tempo.lead())
	mute := quiet > muteAfter && !only.shared.heardWithin(muteAfter)
	late := (overdue || r.tempo.late(now)) && !r.needsStores() && !longMessage && !now.Before(r.tempo.restUntil)
	if r.seeking || !only.outpaced.Swap(false) && (!always && !mute && !late || !r.tempo.look(now)) {
		return
	}
	lead, stood := r.tempo.lead(), r.splice.checkpoint
	r.seeking = true
	r.conn.tasks.Go(func() {
		l, err := r.seek(only.node, func(twin, feed Timestamp) bool {
			ahead := twin.Sub(feed)
			return ahead < liveWithin && (always || ahead > lead || (overdue || mute) && feed == stood && twin > feed)
		})
		if r.post(legArrival{leg: l, err: err, sought: true}) && l != nil {
			r.run(l)
		}
	})
}

// needsStores reports whether the feed waits for the stores. A second stream may then cost them a look-up for each change.
func (r *race) needsStores() bool { return r.req.GetBefore() || r.req.GetConfirmed() }

// judge drops a leg that has not been well ahead of the other lately.
func (r *race) judge(now time.Time) {
	for _, l := range r.legs {
		if rival := r.rival(l); l.compare(l.checkpoint, r.splice.checkpoint, now) > r.tempo.lead() {
			rival.keptUntil, r.helped = now.Add(keepTime), r.helped || rival == r.legs[1]
		}
	}
	// Of two that do equally well, the Reader keeps the one in its zone, or else the one that it had chosen.
	better, worse := r.legs[0], r.legs[1]
	if worse.node.near && !better.node.near {
		better, worse = worse, better
	}
	if now.After(worse.keptUntil) {
		r.drop(worse, now)
	} else if now.After(better.keptUntil) && better.owed != 0 && now.Sub(better.owedSince) > r.tempo.lead() {
		r.drop(better, now)
	}
}

func (r *race) checkpoint() Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.splice.checkpoint
}

func (r *race) fork() (_ *strand, history string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.splice.fork(), r.splice.history
}

func (r *race) forget(s *strand) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.splice.forget(s)
}

// seek opens a leg on the first twin of own to answer with a checkpoint that is of use. It returns nil if there is none.
func (r *race) seek(own captureNode, ofUse func(twin, feed Timestamp) bool) (*leg, error) {
	twin, found := r.conn.findTwin(own, r.req.GetShard() == nil, func(n captureNode) bool {
		if !r.needsStores() {
			n.checkpoint = max(n.checkpoint, n.joined)
		}
		return (!r.partial || n.timeline == own.timeline) && ofUse(n.checkpoint, r.checkpoint())
	})
	if !found {
		return nil, nil
	}
	at, history := r.fork()
	if at == nil {
		return nil, nil
	}
	req := proto.CloneOf(r.req) // Its count of deletions stays, so it cannot bring back a consumer that has been deleted.
	if req.From, req.History = new(uint64(at.checkpoint)), history; r.partial {
		req.History = ""
	}
	s, err := r.conn.openStream(twin, req)
	if err == nil && r.partial {
		// No node has checked the merged feed's position for a later timeline, which may have begun since the twin answered.
		ctx, cancel := context.WithTimeout(s.ctx, r.conn.silence)
		defer cancel()
		if twin, err = r.conn.client.describe(ctx, twin.address, nil); err == nil && twin.timeline != own.timeline {
			err = errAskAgain
		}
		if err != nil {
			s.fail(err)
		}
	}
	if err != nil {
		r.forget(at)
		return nil, err
	}
	return &leg{stream: s, node: twin, strand: at}, nil
}

// findTwin returns the first of the other nodes of own's shard, or of any shard, to answer and to suit.
func (conn *connection) findTwin(own captureNode, anyShard bool, suits func(captureNode) bool) (twin captureNode, found bool) {
	ctx, cancel := context.WithTimeout(conn.ctx, conn.silence)
	defer cancel()
	var asking sync.WaitGroup
	var first sync.Once
	for _, address := range conn.client.addresses() {
		if shard := conn.client.trafficOf(address).shard.Load(); address == own.address || !anyShard && shard != nil && *shard != own.shard {
			continue
		}
		asking.Go(func() {
			n, err := conn.client.describe(ctx, address, conn.keys)
			if err == nil && (anyShard || n.shard == own.shard) && (n.advertised != own.advertised || n.advertised == "") && suits(n) {
				first.Do(func() { twin, found = n, true })
				cancel()
			}
		})
	}
	asking.Wait()
	return twin, found
}
