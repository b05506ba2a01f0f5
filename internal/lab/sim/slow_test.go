package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	steadyStores, steadyRanges, steadyKeys = 6, 12, 960
	steadyGap                              = 2500 * time.Microsecond // Between transactions, on average.
	// The stores have onsetTime to notice that everything has become slower.
	onsetTime, steadyTime = 2 * time.Second, 10 * time.Second
)

// A steadyRun offers a fixed load, whatever becomes of it, to a cluster without faults.
type steadyRun struct {
	*world
	// What the cluster did for each transaction offered, in those two times.
	onset, steady map[string]float64
	offered       int
	latencies     []time.Duration // Of the transactions that committed.
}

func runSteady(t *testing.T, seed uint64, slowness int) *steadyRun {
	r := &steadyRun{world: newWorld(seed, nil)}
	result := r.play(r.build, func(a *actor) {
		a.scatter(steadyRanges)
		r.slowness = slowness
		order := r.rand.Perm(steadyKeys)
		r.onset = r.offer(a, order, onsetTime)
		r.steady = r.offer(a, order, steadyTime)
		r.lastAct = true
		a.recovers()
		r.finished = true
	})
	if result.Err != nil {
		t.Fatalf("seed %d at a slowness of %d: %v", seed, slowness, result.Err)
	}
	if len(r.latencies) < r.offered*99/100 {
		t.Errorf("seed %d at a slowness of %d: %d of %d transactions committed", seed, slowness, len(r.latencies), r.offered)
	}
	slices.Sort(r.latencies)
	return r
}

func (r *steadyRun) build() {
	for i := range steadyKeys {
		r.keys = append(r.keys, fmt.Appendf(nil, "k%03d", i))
	}
	r.allKeys = r.keys
	r.startHealthy(replica.DefaultLimits())
}

// startHealthy starts a cluster that will have no faults.
func (w *world) startHealthy(limits replica.Limits) {
	w.history.Process, w.healed, w.hostLimits = "sim", true, limits
	w.books = books{ledgers: make([]ledger, len(w.allKeys)), bounds: map[timestamp.TS]timestamp.TS{}}
	w.control.init(w)
	for i := range steadyStores {
		w.machines = append(w.machines, &machine{w: w, index: i})
		w.machines[i].start()
	}
	w.captures = []*capture{{w: w, index: steadyStores}}
	w.captures[0].start()
}

// scatter makes the ranges, and gives every store as many to lead.
func (a *actor) scatter(ranges int) {
	split := &pb.Split{}
	for i := 1; i < ranges; i++ {
		split.Keys, split.RangeIds = append(split.Keys, a.keys[i*len(a.keys)/ranges]), append(split.RangeIds, uint64(i+1))
	}
	for ; len(a.control.ranges()) < ranges; a.sleep(100 * ms) {
		a.order(a.control.locate(nil), &pb.StepRequest{Step: &pb.StepRequest_Split{Split: split}})
	}
	for settled := false; !settled; a.sleep(100 * ms) {
		settled = true
		for i, state := range a.control.ranges() {
			leader, step := uint64(1+i%steadyStores), a.repair(state)
			switch {
			case step != nil:
			case state.Range.ReplicaOn(leader) == 0:
				step = addLearner(leader)
			case state.Leader != leader:
				step = transfer(leader)
			default:
				continue
			}
			settled = false
			a.order(state, step)
		}
	}
	a.sleep(2 * time.Second)
}

// offer returns the work done for each transaction. Each gets the next two keys in
// some order, so that none waits for another.
func (r *steadyRun) offer(a *actor, order []int, d time.Duration) map[string]float64 {
	before, earlier := r.workSoFar(), r.offered
	for end := r.now + d; r.now < end; a.sleep(r.upTo(2 * steadyGap)) {
		keys := [][]byte{r.keys[order[2*r.offered%steadyKeys]], r.keys[order[(2*r.offered+1)%steadyKeys]]}
		r.offered++
		r.clients++
		r.spawn(func(client *actor) {
			r.write(client, keys)
			r.clients--
		})
	}
	each := map[string]float64{}
	for what, n := range r.workSoFar() {
		each[what] = float64(n-before[what]) / float64(r.offered-earlier)
	}
	return each
}

func (r *steadyRun) write(a *actor, keys [][]byte) {
	a.loyal = true
	t := &writer{actor: a, Txn: history.Txn{Interval: history.Interval{Call: a.now}, Kind: "plain", Outcome: history.Aborted}, batching: true}
	t.start, t.keys, t.primary = a.timestamp(), keys, keys[0]
	t.StartTS, t.Return = history.TS(t.start), a.now
	t.dawdle = func() {} // This gives its locks the TTL that client-go's have.
	for _, key := range keys {
		value := fmt.Append(nil, t.start)
		t.mutations = append(t.mutations, &kvrpcpb.Mutation{Op: kvrpcpb.Op_Put, Key: key, Value: value})
		t.Writes = append(t.Writes, history.Write{Key: history.Key(key), Value: history.ValueOf(value)})
	}
	if t.run(); t.Outcome == history.Committed {
		r.latencies = append(r.latencies, t.Return-t.Call)
	}
}

func (r *steadyRun) workSoFar() map[string]int {
	work := map[string]int{}
	for _, what := range []string{"laggard events", "slow peers", "commits turned back"} {
		work[what] = r.result.Reached[what]
	}
	for _, m := range r.machines {
		s := m.process.host.Stats()
		for what, n := range map[string]uint64{"frames": s.Frames, "pushes": s.Pushes, "push calls": s.PushCalls, "campaigns": s.Campaigns, "hand-overs": s.Handovers} {
			work[what] += int(n)
		}
	}
	return work
}

// Work that grows with latency adds to it, and a large cluster never recovers from that.
func TestAClusterThatIsTenTimesSlowerDoesNoMoreWorkForEachCommit(t *testing.T) {
	// How much more of each there may be for a transaction, at the onset and afterwards.
	allowances := []struct {
		what          string
		onset, steady float64
	}{
		{"frames", 0, 0}, {"pushes", 1, 0.01}, {"push calls", 0.25, 0.01}, {"laggard events", 0.25, 0.01}, {"commits turned back", 0.01, 0.01},
		{"campaigns", 0, 0}, {"hand-overs", 0, 0}, {"slow peers", 0, 0},
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			usual, slow := runSteady(t, seed, 1), runSteady(t, seed, 10)
			quick, long := usual.latencies[len(usual.latencies)/2], slow.latencies[len(slow.latencies)/2]
			t.Logf("the median commit takes %s, and then %s", quick.Round(ms), long.Round(ms))
			// The usual run must be too quick for pushes, or there would be nothing to compare with.
			if usual.steady["pushes"] > 0.01 || quick > 31*ms || long < max(200*ms, 9*quick) {
				t.Error("those are not the speeds to be tested")
			}
			for _, allowed := range allowances {
				before, onset, after := usual.steady[allowed.what], slow.onset[allowed.what], slow.steady[allowed.what]
				t.Logf("%s for each commit: %.4f, then %.4f at the onset, and then %.4f", allowed.what, before, onset, after)
				if onset > before+allowed.onset || after > before+allowed.steady {
					t.Errorf("%s have grown", allowed.what)
				}
			}
		})
	}
}
