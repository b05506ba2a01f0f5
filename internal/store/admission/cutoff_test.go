package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A cluster is a model of some stores that are all each other's peers. Each serves a fixed
// number of prewrites in a tick, and hears of the others' cutoffs a tick late.
type cluster struct {
	stores   []*Queue[*attempt]
	capacity []int
	rand     *rand.Rand
	now      time.Duration
	fence    timestamp.TS
}

// An attempt is a transaction, and counts what became of its prewrites.
type attempt struct{ served, refused int }

func newCluster(capacity ...int) *cluster {
	c := &cluster{capacity: capacity, rand: rand.New(rand.NewPCG(1, 2)), fence: timestamp.TS(0).Add(time.Hour)}
	for range capacity {
		c.stores = append(c.stores, NewQueue(DefaultLimits(), func(a *attempt, _ bool) { a.refused++ }))
	}
	return c
}

// An outcome counts transactions: those that every store served, those that some
// served and some refused, and those that any refused.
type outcome struct{ whole, torn, refused int }

// run offers so many transactions in each tick. Each has a prewrite on two stores.
func (c *cluster) run(d time.Duration, perTick int) (o outcome) {
	var attempts []*attempt
	for ; d > 0; d -= tickInterval {
		c.now, c.fence = c.now+tickInterval, c.fence.Add(tickInterval)
		for i := range timestamp.TS(perTick) {
			a := &attempt{}
			attempts = append(attempts, a)
			for _, s := range c.rand.Perm(len(c.stores))[:2] {
				c.stores[s].Begin(a, c.fence+i, true)
			}
		}
		var cutoffs []Cutoff
		for _, q := range c.stores {
			cutoffs = append(cutoffs, q.Cutoff())
		}
		for s, q := range c.stores {
			for range c.capacity[s] {
				if a, ok := q.Next(); ok {
					a.served++
				}
			}
			q.Tick(c.now, c.fence, 0, slices.Delete(slices.Clone(cutoffs), s, s+1))
		}
	}
	for _, a := range attempts {
		o.whole, o.torn, o.refused = o.whole+a.served/2, o.torn+min(a.served, a.refused), o.refused+min(a.refused, 1)
	}
	return o
}

const ticksPerSecond = int(time.Second / tickInterval)

func TestOverloadedStoresRefuseTheSameTransactionsAndThenOpenAgain(t *testing.T) {
	const peak = 500 // Transactions in a tick, which is 200 prewrites for each store.
	for _, times := range []int{2, 3} {
		c := newCluster(200, 205, 220, 240, 260)
		if o := c.run(2*time.Second, peak*8/10); o.refused > 0 {
			t.Fatalf("below the peak: %+v", o)
		}
		c.run(3*time.Second, times*peak)
		if o := c.run(10*time.Second, times*peak); o.whole < 10*ticksPerSecond*peak*8/10 || o.torn > o.whole/20 {
			t.Errorf("at %d times the peak: %+v", times, o)
		}
		for s, q := range c.stores {
			if wait := time.Duration(q.Waiting()/c.capacity[s]) * tickInterval; wait > 250*time.Millisecond {
				t.Errorf("at %d times the peak, store %d has %s of work waiting", times, s, wait)
			}
		}
		c.run(2*time.Second, peak/2)
		if o := c.run(time.Second, peak/2); o.refused > 0 {
			t.Errorf("two seconds after %d times the peak: %+v", times, o)
		}
	}
}

func TestOneOverloadedStoreMakesNoOtherRefuse(t *testing.T) {
	c := newCluster(50, 300, 300, 300, 300)
	for range 5 * ticksPerSecond {
		c.run(tickInterval, 500)
		if slices.ContainsFunc(c.stores[1:], func(q *Queue[*attempt]) bool { return q.Cutoff() != Cutoff{} || q.Beyond() != Ranks }) {
			t.Fatalf("at %s a store with room to spare refuses", c.now)
		}
	}
	if c.stores[0].Cutoff().InForce < Ranks/2 {
		t.Fatalf("the overloaded store has the cutoff %+v", c.stores[0].Cutoff())
	}
}

func TestAShortBurstCostsOnlyTime(t *testing.T) {
	c := newCluster(200, 200)
	c.run(time.Second, 100)
	burst := c.run(tickInterval, 1500)
	if after := c.run(time.Second, 50); burst.refused+after.refused > 0 {
		t.Fatalf("%+v, and then %+v", burst, after)
	}
}

func TestARefusedPrewriteThatComesAgainLateIsRefusedThoughThereIsRoom(t *testing.T) {
	c := newCluster(200, 200)
	c.run(5*time.Second, 600)
	start := c.fence
	for RankOf(start) < Ranks*9/10 {
		start--
	}
	c.run(5*time.Second, 10)
	var prewrite, read attempt
	c.stores[0].Begin(&prewrite, start, true)
	c.stores[0].Begin(&read, start, false)
	if prewrite.refused != 1 || read.refused != 0 {
		t.Fatalf("the prewrite got %+v, and a read %+v", prewrite, read)
	}
	c.run(maxRetry, 10)
	if past := c.stores[0].cutoff.past; len(past) > 0 {
		t.Fatalf("it still remembers %v", past)
	}
}
