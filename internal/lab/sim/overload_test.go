package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/store/replica"
	"github.com/rangefeed/rangefeed/internal/store/tikv"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A store here is so many times slower than a real one, or a run would take minutes.
	// The limits that count work are smaller by as much, and those that are times are as they are.
	slowdown             = 12
	loadKeys, loadRanges = 48_000, steadyStores * (steadyStores - 1)
	us                   = time.Microsecond
	// calmSeconds in a row show that the calm is no mere gap in the trouble.
	calmSeconds = 2
	// stockPatience is what TiKV's Go client says in each prewrite.
	stockPatience = 20 * time.Second
)

var surgeSeconds = flag.Int("surge-seconds", 4, "how long each overload lasts")

// storeCosts are those of a real store, roughly. Frames and syncs come as often as there, so they cost no more.
var storeCosts = costs{
	arrival: 2 * us * slowdown, request: 20 * us * slowdown, push: 3 * us * slowdown, frameByte: slowdown * us / 16,
	frame: 75 * us, sync: 200 * us,
}

// A load is transactions of two keys that come at random, whatever has become of the earlier ones.
type load struct {
	rate float64
	// eager clients do not back off when they are refused.
	eager bool
	// A surge's transactions give up at its end, or it would have no end from which to time the recovery.
	surge bool
	// A hot load writes only to the first range, and its commits are not counted.
	hot bool
}

// A second is what happened in one.
type second struct {
	offered, shed, refused int
	torn                   int             // Tries that one store let in and another refused.
	latencies              []time.Duration // Of the transactions that committed.
	age                    time.Duration   // The greatest of the checkpoint.
}

func (s *second) median() time.Duration {
	if len(s.latencies) == 0 {
		return patience
	}
	slices.Sort(s.latencies)
	return s.latencies[len(s.latencies)/2]
}

func (s *second) calm() bool {
	return s.shed+s.refused == 0 && len(s.latencies) >= s.offered*9/10 && s.median() < 100*ms && s.age < 250*ms
}

// A loadRun offers loads to stores whose work takes time.
type loadRun struct {
	*actor
	t       *testing.T
	ranks   *rand.Zipf
	seconds []*second
}

func runLoads(t *testing.T, seed uint64, script func(*loadRun)) {
	w := newWorld(seed, nil)
	build := func() {
		for i := range loadKeys {
			w.keys = append(w.keys, fmt.Appendf(nil, "k%05d", i))
		}
		w.costs, w.shedding = storeCosts, shedding{refusalDelay: tikv.DefaultLimits().RefusalDelay, refusalsPerDelay: 512 / slowdown, callPatience: stockPatience}
		limits := replica.DefaultLimits()
		limits.Admission.TurnWork /= slowdown
		limits.Admission.Window /= slowdown
		limits.AppendBytes /= slowdown
		limits.CatchUpBytes /= slowdown
		w.startHealthy(limits)
	}
	result := w.play(build, func(a *actor) {
		a.scatter(loadRanges)
		a.spread()
		a.spawn(w.leadEvenlyForever)
		script(&loadRun{actor: a, t: t, ranks: rand.NewZipf(w.rand, 1.1, 300, loadKeys-1)})
		w.lastAct = true
		a.recovers()
		w.finished = true
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// spread gives every store as many replicas, and as many in common with each other store.
func (a *actor) spread() {
	for settled := false; !settled; a.sleep(100 * ms) {
		settled = true
		for i, state := range a.control.ranges() {
			r := state.Range
			wanted := []uint64{uint64(1 + i%steadyStores)}
			for n := range 2 {
				distance := 1 + (i/steadyStores+n)%(steadyStores-1)
				wanted = append(wanted, uint64(1+(i+distance)%steadyStores))
			}
			missing := slices.IndexFunc(wanted, func(store uint64) bool { return r.ReplicaOn(store) == 0 })
			switch {
			case missing >= 0:
				a.order(state, addLearner(wanted[missing]))
			case r.Joint() || len(r.Learners) > 0 && !slices.Contains(wanted, pb.StoreOf(r.Learners[0])):
				a.order(state, a.repair(state))
			case len(r.Learners) > 0:
				a.order(state, &pb.StepRequest{Step: &pb.StepRequest_EnterJoint{EnterJoint: &pb.Stores{Ids: wanted}}})
			default:
				continue
			}
			settled = false
		}
	}
	a.sleep(2 * time.Second)
}

// leadEvenlyForever gives ranges back to a store that has lost them, one at a time, as control would.
func (w *world) leadEvenlyForever(a *actor) {
	for {
		a.sleep(200 * ms)
		for i, state := range w.control.ranges() {
			if home := uint64(1 + i%steadyStores); state.Leader != home && !w.running(home).paused {
				a.order(state, transfer(home))
				break
			}
		}
	}
}

func (r *loadRun) thisSecond() *second { return r.seconds[len(r.seconds)-1] }

// key is skewed, but its popular choices are spread over the ranges.
func (r *loadRun) key(l load) []byte {
	if l.hot {
		return r.keys[r.rand.IntN(loadKeys/loadRanges)]
	}
	return r.keys[r.ranks.Uint64()*7919%loadKeys]
}

// offer runs some loads side by side for so many seconds, and returns those.
func (r *loadRun) offer(seconds int, loads ...load) []*second {
	end := r.now + time.Duration(seconds)*time.Second
	for _, l := range loads {
		r.arrive(l, end)
	}
	for range seconds {
		s := &second{}
		r.seconds = append(r.seconds, s)
		for range time.Second / (10 * ms) {
			r.sleep(10 * ms)
			s.age = max(s.age, epoch.Add(r.now).Sub(r.captures[0].sealed.Time()))
		}
		r.t.Logf("second %2d: %5d offered, %5d committed in %4d ms, %5d shed, %5d refused, checkpoint %4d ms old",
			len(r.seconds), s.offered, len(s.latencies), s.median()/ms, s.shed, s.refused, s.age/ms)
	}
	return r.seconds[len(r.seconds)-seconds:]
}

func (r *loadRun) arrive(l load, end time.Duration) {
	gap := time.Duration(r.rand.ExpFloat64() / l.rate * float64(time.Second))
	if r.now+gap >= end {
		return
	}
	r.after(gap, func() {
		t := &retrier{loadRun: r, load: l, keys: [][]byte{r.key(l)}, due: r.now, deadline: r.now + patience}
		if other := r.key(l); !has(t.keys, other) {
			t.keys = append(t.keys, other)
		}
		if l.surge {
			t.deadline = min(t.deadline, end)
		}
		if !l.hot {
			r.thisSecond().offered++
		}
		r.clients++
		t.begin()
		r.arrive(l, end)
	})
}

// expectCalm goes on with a load until the cluster is calm, which it must be within so many seconds.
func (r *loadRun) expectCalm(within int, l load) {
	passed, streak := 0, 0
	for ; streak < calmSeconds && passed-streak <= within; passed++ {
		if streak++; !r.offer(1, l)[0].calm() {
			streak = 0
		}
	}
	if streak < calmSeconds {
		r.t.Errorf("it is not calm after %d s", within)
	} else {
		r.t.Logf("calm after %d s", passed-streak)
	}
}

// summarize returns the commits a second, and the greatest age of the checkpoint.
func summarize(seconds []*second) (rate float64, age time.Duration) {
	for _, s := range seconds {
		rate, age = rate+float64(len(s.latencies))/float64(len(seconds)), max(age, s.age)
	}
	return rate, age
}

// findPeak raises the rate until the cluster falls behind, and returns the most that committed in a second.
func findPeak(t *testing.T, seed uint64) (peak float64) {
	runLoads(t, seed, func(r *loadRun) {
		for rate := 1500.0; ; rate *= 1.1 {
			committed, _ := summarize(r.offer(1, load{rate: rate}))
			if peak = max(peak, committed); committed < 0.85*rate {
				return
			}
		}
	})
	t.Logf("the peak is %.0f commits a second", peak)
	return peak
}

func TestAnOverloadEndsWithItsCause(t *testing.T) {
	before := debug.SetGCPercent(800)
	t.Cleanup(func() { debug.SetGCPercent(before) })
	testOverloads(t, *firstSeed, *surgeSeconds)
}

func testOverloads(t *testing.T, seed uint64, surgeSeconds int) {
	peak := findPeak(t, seed)
	usual := load{rate: 0.7 * peak}
	run := func(name string, script func(*loadRun)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLoads(t, seed, func(r *loadRun) {
				if !r.offer(1, usual)[0].calm() {
					t.Error("it is not calm to begin with")
				}
				script(r)
			})
		})
	}
	for _, clients := range []string{"stock", "eager"} {
		for _, times := range []float64{2, 3} {
			run(fmt.Sprintf("%gx from %s clients", times, clients), func(r *loadRun) {
				surge := r.offer(surgeSeconds, load{rate: times * peak, eager: clients == "eager", surge: true})
				rate, age := summarize(surge)
				torn := 0
				for _, s := range surge {
					torn += s.torn
				}
				if float64(torn) > rate*float64(len(surge))/20 {
					r.t.Errorf("%d tries were let in by one store and refused by another", torn)
				}
				r.t.Logf("%d tries were torn", torn)
				r.t.Logf("%.0f%% of the peak commits, and the checkpoint is at most %s old", 100*rate/peak, age.Round(ms))
				if rate < 0.75*peak || age > 500*ms {
					r.t.Error("that is too little, or too old")
				}
				r.expectCalm(5, usual)
			})
		}
	}
	for _, stalled := range []int{1, steadyStores} {
		run(fmt.Sprintf("a stall of %d stores", stalled), func(r *loadRun) {
			for _, m := range r.machines[:stalled] {
				r.after(3*time.Second, r.pause(m))
			}
			r.offer(3, usual)
			r.expectCalm(12, usual)
		})
	}
	run("one hot store", func(r *loadRun) {
		for _, s := range r.offer(3, load{rate: 0.3 * peak}, load{rate: 0.5 * peak, hot: true, surge: true}) {
			if s.shed > 0 {
				r.t.Errorf("%d transactions were shed", s.shed)
			}
		}
		if r.machines[0].process.host.Stats().RefusedQueued == 0 {
			r.t.Error("the hot store refused nothing, so nothing is tested")
		}
	})
}
