package control_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

var restartRounds = flag.Int("restart-rounds", 4, "rounds of the tests that restart control nodes at random")

func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// In each round one node's disk is set back or wiped, perhaps several times, while any of the
// three is killed, paused and started. Holds and timestamps are taken throughout.
func TestOneOldControlDiskAmidRandomRestartsLosesNothing(t *testing.T) {
	t.Parallel()
	random := chance.Of(t)
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	admin, saved := adminOf(t, c), t.TempDir()
	link := must(uplink.New(uplink.Config{Addresses: c.ControlAddrs(), Dial: controltest.Dial}))(t)
	var background sync.WaitGroup
	background.Go(func() { _ = link.Run(t.Context()) })
	t.Cleanup(background.Wait)
	var last timestamp.TS
	for round := range *restartRounds {
		var acked []string
		var writer sync.WaitGroup
		writing, stop := context.WithCancel(t.Context())
		writer.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				ts, err := link.Timestamp(writing)
				if err != nil {
					continue
				}
				if ts <= last {
					t.Errorf("round %d: got timestamp %s after %s", round, ts, last)
				}
				last = ts
				name := fmt.Sprintf("hold-%d-%d", round, i)
				if _, err := link.Ack(writing, name, ts, nil); err == nil {
					acked = append(acked, name)
				}
				time.Sleep(30 * time.Millisecond)
			}
		})
		order := random.Perm(3)
		old, lagging, latest := c.Controls[order[0]], c.Controls[order[1]], c.Controls[order[2]]
		nap := func() { time.Sleep(upTo(random, 20*time.Millisecond<<random.IntN(7))) }
		setBack := func() {
			if old.Kill(); random.IntN(5) == 0 {
				check(t, os.RemoveAll(old.Dir))
			} else {
				check(t, old.Restore(saved))
			}
		}
		old.Pause()
		check(t, old.BackUp(saved))
		old.Resume()
		lagging.Kill()
		nap()
		time.Sleep(upTo(random, time.Second))
		setBack()
		[]func(){latest.Pause, latest.Kill, func() {}}[random.IntN(3)]()
		check(t, errors.Join(old.Start(), lagging.Start()))
		time.Sleep(upTo(random, time.Second))
		for range random.IntN(16) {
			n := c.Controls[random.IntN(3)]
			switch random.IntN(10) {
			case 0:
				n.Kill()
			case 1:
				n.Pause()
			case 2:
				setBack()
				check(t, old.Start())
			case 3:
				check(t, c.Start())
			default:
				n.Resume()
				check(t, n.Start())
			}
			nap()
		}
		check(t, c.Start())
		for _, n := range c.Controls {
			n.Resume()
		}
		began := time.Now()
		for _, n := range c.Controls {
			check(t, n.WaitHealthy(bounded(t)))
		}
		healed := time.Since(began)
		stop()
		writer.Wait()
		var status *client.ClusterStatus
		controltest.Eventually(t, func() (err error) {
			status, err = admin.Status(t.Context())
			return err
		})
		var holds []string
		for _, h := range status.Consumers {
			holds = append(holds, h.Name)
			check(t, link.DeleteConsumer(bounded(t), h.Name, nil))
		}
		for _, name := range acked {
			if !slices.Contains(holds, name) {
				t.Fatalf("round %d: %s was acknowledged, and is gone", round, name)
			}
		}
		check(t, c.Crashed())
		t.Logf("round %d: %d holds, and all served %s after the last start", round, len(acked), healed.Round(time.Millisecond))
	}
}

// The new member runs, with little or no log, and one of the two must elect a leader with it.
func TestBothOthersCrashWhileANodeRejoins(t *testing.T) {
	t.Parallel()
	random := chance.Of(t)
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	for round := range *restartRounds {
		order := random.Perm(3)
		wiped := c.Controls[order[0]]
		wiped.Kill()
		check(t, os.RemoveAll(wiped.Dir))
		check(t, wiped.Start())
		for ctx := bounded(t); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if _, err := os.Stat(filepath.Join(wiped.Dir, "etcd", "member", "wal")); err == nil {
				break
			}
		}
		time.Sleep(upTo(random, 2*time.Millisecond<<random.IntN(7)))
		c.Controls[order[1]].Pause()
		c.Controls[order[2]].Kill()
		c.Controls[order[1]].Kill()
		check(t, c.Start())
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		for _, n := range c.Controls {
			if err := n.WaitHealthy(ctx); err != nil {
				t.Fatalf("round %d: %.300v", round, err)
			}
		}
		cancel()
	}
}
