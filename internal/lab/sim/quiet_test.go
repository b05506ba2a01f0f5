package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/beat"
	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// runQuiet tells a story on several seeds, from the moment when a cluster without clients has come to rest.
// Its beats are as far apart as those of a hundred stores.
func runQuiet(t *testing.T, story func(*testing.T, *steadyRun, *actor)) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &steadyRun{world: newWorld(seed, nil)}
			r.startBeats(100)
			result := r.play(r.build, func(a *actor) {
				a.scatter(steadyRanges)
				a.sleep(11*time.Second + a.upTo(beat.RestGap)) // Peers are given more time while they are new.
				story(t, r, a)
				r.lastAct = true
				a.recovers()
				r.finished = true
			})
			if result.Err != nil {
				t.Fatal(result.Err)
			}
		})
	}
}

// lag returns how long the checkpoint needs to pass every timestamp that a client has taken.
func (a *actor) lag() time.Duration {
	began := a.now
	for ts := a.beats.demanded; a.captures[0].sealed < ts && a.now-began < healTime; {
		a.sleep(ms)
	}
	return a.now - began
}

func TestAStoreAtRestSendsEachPeerOneFrameForEachBeat(t *testing.T) {
	runQuiet(t, func(t *testing.T, r *steadyRun, a *actor) {
		const beats = 40
		links := 0
		for _, m := range r.machines {
			links += len(m.process.host.Stats().Peers)
		}
		before, ticks := r.workSoFar(), r.result.Reached["ticks"]
		a.sleep(beats * beat.RestGap)
		after := r.workSoFar()
		if frames := after["frames"] - before["frames"]; frames < (beats-1)*links || frames > (beats+1)*links {
			t.Errorf("%d beats cost %d frames on %d links", beats, frames, links)
		}
		if ticks = r.result.Reached["ticks"] - ticks; ticks > (beats+beats/2+2)*steadyStores { // Chores wake it twice a second.
			t.Errorf("%d beats cost %d stores %d ticks", beats, steadyStores, ticks)
		}
		if after["campaigns"] != before["campaigns"] || after["slow peers"] != 0 {
			t.Errorf("the rest was taken for a fault: %v, and then %v", before, after)
		}
		if age := r.control.timestamp().Sub(r.captures[0].sealed); age > beat.RestGap+20*ms {
			t.Errorf("the checkpoint is %s old", age)
		}
	})
}

func TestTheFirstCommitAfterARestWaitsForNoBeat(t *testing.T) {
	runQuiet(t, func(t *testing.T, r *steadyRun, a *actor) {
		for i := range 20 {
			r.write(a, [][]byte{r.keys[i], r.keys[steadyKeys-1-i]})
			if lag := a.lag(); r.latencies[i] > 40*ms || lag > 25*ms {
				t.Errorf("commit %d took %s, and its checkpoint %s more", i, r.latencies[i], lag)
			}
			a.sleep(time.Second + a.upTo(beat.RestGap))
		}
	})
}

func TestAnOrphanedLockIsPassedThoughNoClientTakesAnotherTimestamp(t *testing.T) {
	runQuiet(t, func(t *testing.T, r *steadyRun, a *actor) {
		key, start := []byte("orphan"), a.timestamp()
		call[kvrpcpb.PrewriteResponse](a, key, txn.Prewrite(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Put, Key: key, Value: key}}, PrimaryLock: key, StartVersion: start, MinCommitTs: start + 1, LockTtl: 3000,
		}))
		a.timestamp()
		a.sleep(120 * ms) // The last beat that those timestamps bring.
		fence := r.beats.fence
		if a.sleep(120 * ms); r.beats.fence == fence {
			t.Error("the cluster rests while the lock ages")
		}
		if lag := 240*ms + a.lag(); lag > 450*ms {
			t.Errorf("the lock held the checkpoint for %s", lag)
		}
	})
}

func TestARestDoesNotPutOffAFailover(t *testing.T) {
	for name, cut := range map[string]struct{ in, out int }{"silent": {1, 1}, "deaf": {1, 0}, "mute": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runQuiet(t, func(t *testing.T, r *steadyRun, a *actor) {
				setCuts := func(in, out int) {
					for other := 1; other < steadyStores; other++ {
						r.net.links[other][0].cuts, r.net.links[0][other].cuts = in, out
					}
				}
				setCuts(cut.in, cut.out)
				a.timestamp()
				limit := 400 * ms // A rest that counted as a usual silence would make it over 500.
				if cut.out == 0 { // It must first find, and say, that it hears nobody.
					limit += 300 * ms
				}
				if lag := a.lag(); lag > limit {
					t.Errorf("the checkpoint stood for %s", lag)
				}
				setCuts(0, 0)
			})
		})
	}
}

// Its own frames vouch for every fence in time, so only the echoes in them give it away.
func TestAStoreThatHearsItsPeersLateIsFoundSlowThoughItsBeatsAreOnTime(t *testing.T) {
	runQuiet(t, func(t *testing.T, r *steadyRun, a *actor) {
		for delay := time.Duration(0); delay < 2*time.Second; delay += 20 * ms {
			for other := 1; other < steadyStores; other++ {
				r.net.links[other][0].slow = min(delay, 300*ms)
			}
			a.timestamp()
			a.sleep(30 * ms)
		}
		if r.result.Reached["slow peers"] < 2 {
			t.Errorf("%d peers found it slow", r.result.Reached["slow peers"])
		}
		r.net = network{}
	})
}
