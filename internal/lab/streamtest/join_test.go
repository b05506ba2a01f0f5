package streamtest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/capture/join"
	"github.com/rangefeed/rangefeed/internal/capture/subscriber"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A joining is a Subscriber with a join, on one store. The test plays the oracle.
type joining struct {
	*subscriber.Subscriber
	n       *network
	batches chan *sequence.Batch
	fence   timestamp.TS
	serial  uint64

	mu         sync.Mutex
	delivered  []string
	difference *join.Difference
	affected   timestamp.TS
}

type onePut change.Change

func (p onePut) AppendChanges(b change.Block) change.Block { return b.Append(change.Change(p)) }

// startJoining returns once the stream of parts is open, and the join is no longer blind.
func startJoining(t *testing.T, mode pb.DecisionLog_Mode) *joining {
	n := newNetwork(t, 1, publisher.Limits{})
	n.view.DecisionLog = &pb.DecisionLog{Mode: mode}
	j := &joining{n: n, batches: make(chan *sequence.Batch), fence: n.now}
	j.Subscriber = subscriber.New(subscriber.Config{
		From: n.now, Timeline: timelineID, Directory: n, Dial: dial, Deliver: j.deliver,
		Join: subscriber.JoinConfig{Bytes: 1 << 20, Decisions: j.decisions, Ahead: func(timestamp.TS) {}, Differs: j.differs, Metrics: subscriber.NewJoinMetrics(nil)},
	})
	ctx, cancel := context.WithCancel(n.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := j.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { cancel(); wg.Wait() })
	j.await("the stream of parts", func() bool { return j.offer("probe", "") })
	n.do(func() { n.now = n.now.Add(2 * sequence.MaxGuardLife) })
	j.log(timelineID)
	j.resolve()
	return j
}

func (j *joining) decisions(ctx context.Context, take func(*sequence.Batch)) {
	for {
		select {
		case b := <-j.batches:
			take(b)
			j.batches <- nil
		case <-ctx.Done():
			return
		}
	}
}

func (j *joining) deliver(b change.Block) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	for r := range b.Records() {
		j.delivered = append(j.delivered, string(r.Key())+"="+string(r.Change().Value))
	}
	return nil
}

func (j *joining) differs(_ context.Context, d *join.Difference, checkpoint timestamp.TS) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.difference, j.affected = d, checkpoint
	return nil
}

func (j *joining) await(what string, reached func() bool) {
	j.n.t.Helper()
	locked := func() bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		return reached()
	}
	for !locked() {
		if !sleep.For(j.n.ctx, time.Millisecond) {
			j.n.t.Fatal("gave up waiting for", what)
		}
	}
}

// offer proposes a part, and reports whether any stream has it.
func (j *joining) offer(key, value string) bool {
	j.serial++
	j.n.servers[0].Offer(j.serial, onePut{Key: []byte(key), Value: []byte(value)})
	return j.n.servers[0].Precede(&sequence.Up{Votes: []sequence.Vote{{Serial: j.serial}}}) > 0
}

// log sends the next batch, and returns the stamp of the given parts. The store then commits them by locks at that timestamp.
func (j *joining) log(timeline uint64, serials ...uint64) (stamp timestamp.TS) {
	b := &sequence.Batch{Timeline: timeline, After: j.fence, Complete: true}
	j.n.do(func() { stamp = j.n.next(); b.Fence = j.n.next() })
	for _, serial := range serials {
		b.Add(sequence.Name{}, stamp, []sequence.Serial{{Store: j.n.stores[0].id, Number: serial}})
	}
	if timeline == timelineID {
		j.fence = b.Fence
	}
	j.batches <- b
	<-j.batches
	return stamp
}

func (j *joining) commit(key, value string, stamp timestamp.TS) {
	j.n.do(func() { j.n.locks[key] = stamp; j.n.write(key, []byte(value)) })
}

func (j *joining) resolve() {
	var now timestamp.TS
	j.n.do(func() { now = j.n.next() })
	defer j.n.every(j.n.watermarks)()
	j.await("the frontier", func() bool { return j.Checkpoint() >= now })
}

func TestTheJoinDeliversTheStampedPartBeforeItsStoreDoes(t *testing.T) {
	t.Parallel()
	j := startJoining(t, pb.DecisionLog_MODE_ON)
	j.offer("a", "dropped")
	j.offer("a", "of another timeline")
	j.offer("a", "stamped")
	j.log(timelineID+1, j.serial-1)
	stamp := j.log(timelineID, j.serial)
	j.await("the join", func() bool { return j.Joined() >= stamp })
	if j.Checkpoint() >= stamp || !slices.Equal(j.delivered, []string{"a=stamped"}) {
		t.Fatalf("with the frontier at %s, the join delivered %q up to %s", j.Checkpoint(), j.delivered, stamp)
	}
	j.commit("a", "stamped", stamp)
	j.resolve()
	stamp = j.log(timelineID)
	j.await("the join to go on", func() bool { return j.Joined() >= stamp })
}

func TestADifferenceEndsTheJoinButNotTheStream(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string][]string{"another value": {"other"}, "no commit": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j := startJoining(t, pb.DecisionLog_MODE_ON)
			j.offer("a", "joined")
			stamp := j.log(timelineID, j.serial)
			j.await("the join", func() bool { return j.Joined() >= stamp })
			for _, value := range sent {
				j.commit("a", value, stamp)
			}
			stop := j.n.every(j.n.watermarks)
			j.await("the difference", func() bool { return j.difference != nil })
			if stop(); j.difference.TS != stamp || j.affected < stamp {
				t.Errorf("after a difference at %s, the join says %q, up to checkpoint %s", stamp, j.difference, j.affected)
			}
			j.await("the stream of parts to end", func() bool { return !j.offer("probe", "") })
			j.resolve()
		})
	}
}
