//go:build integration

package writers

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestWritersCommitAnySizeInTheProtocolThatTheClusterAsksFor(t *testing.T) {
	underBothProtocols(t, cluster.Config{Captures: 1}, func(t *testing.T, l lab, protocol kv.Protocol) {
		writers := l.writers(60)
		for name, do := range writers {
			readsBack := func(writes, want string) {
				do.commits(t, "write", writes, "")
				if got, err := do("batch", regexp.MustCompile("=[^,]*").ReplaceAllString(writes, "")+",absent", ""); got != want {
					t.Errorf("%s read %.80q after %.80q: %v", name, got, writes, err)
				}
			}
			before := l.stampedParts()
			readsBack("a=1,k=,z=3", "a=1,k=,z=3")
			readsBack("a,k=2,z", "k=2")
			if protocol == kv.Sequenced {
				await(t, name+"'s parts are counted", func() bool { return l.stampedParts() > before })
			}
			for _, large := range []string{listOf("b%03d="+name, 512), listOf("b%03d=", 513) + ",z=", "c=#131069", "c=#131070", "c=#900000,q=#900000"} {
				readsBack(large, large)
			}
			if told, err := do("write", "=empty,z=key", ""); !strings.HasPrefix(told, "aborted") {
				t.Errorf("%s's write of an empty key was told %q: %v", name, told, err)
			}
		}
		if stamped := l.stampedParts(); protocol == kv.TwoPhase && stamped > 0 {
			t.Errorf("%d parts were sent", stamped)
		}

		for _, do := range writers {
			_, err := do("begin", "a=old,z=old", "")
			must(t, err)
		}
		old, err := l.db.Begin(t.Context())
		must(t, err)
		horizon := l.now()
		await(t, "the horizon rises", func() bool { _, err := l.admin.ForceGC(t.Context(), horizon); return err == nil })
		await(t, "a store has heard of it", func() bool { _, _, err := old.Get(t.Context(), []byte("a")); return err != nil })
		for name, do := range writers {
			if told, err := do("finish", "", ""); !strings.HasPrefix(told, "aborted") {
				t.Errorf("below the horizon, %s was told %q: %v", name, told, err)
			}
		}
	})
}

func (l lab) loseAnswers() (mend func()) {
	return l.Apply(fault.Rule{From: namesOf(l.Stores), To: []string{fault.Outside}, Cut: true, Reset: true})
}

func TestAWriterIsToldOfASequencedCommitWhoseAnswersWereAllLost(t *testing.T) {
	t.Parallel()
	l := startLab(t, kv.Sequenced, cluster.Config{Captures: 1})
	for _, giveUpSeconds := range []int{60, 0} { // With none, the outcome is unknown at first.
		for name, do := range l.writers(giveUpSeconds) {
			// A writer that has to find a leader cannot commit while it is deaf, and so gets another round.
			await(t, name+" commits unheard", func() bool {
				if told, err := do("write", "a=1,k=1,z=1", ""); err != nil || strings.HasPrefix(told, "aborted") {
					return false
				}
				from, mend, answer := l.now(), l.loseAnswers(), make(chan string, 1)
				go func() { told, _ := do("write", "a=2,k=2,z=2", ""); answer <- told }()
				unheard := false
				for began := time.Now(); !unheard && time.Since(began) < 3*time.Second; {
					unheard = len(l.transactions(from, l.now())) > 0
				}
				mend()
				told := <-answer
				if fed := l.transactions(from, l.now()); unheard && (len(fed) != 1 || fed[0].TS.String() != told) {
					t.Errorf("%s was told %q, and the feed has %v", name, told, fed)
				}
				return unheard
			})
		}
	}
}

// goWriter takes every call for the verb count, with one write.
func (l lab) goWriter(_, counters, write string) (string, error) {
	ctx := l.t.Context()
	ts, err := l.db.Update(ctx, func(txn *kv.Txn) error {
		for key := range strings.SplitSeq(counters, ",") {
			value, _, err := txn.Get(ctx, []byte(key))
			count, _ := strconv.Atoi(string(value))
			if err := errors.Join(err, txn.Set([]byte(key), []byte(strconv.Itoa(count+1)))); err != nil {
				return err
			}
		}
		key, value, _ := strings.Cut(write, "=")
		return txn.Set([]byte(key), []byte(value))
	})
	if unknown, ok := errors.AsType[*kv.UnknownError](err); ok {
		for err != nil && sleep.For(ctx, 20*time.Millisecond) {
			ts, err = unknown.Resolve(ctx)
		}
	}
	if ts == 0 {
		return "aborted", err
	}
	return ts.String(), nil
}

func TestWritersOfAllLanguagesShareKeysThroughKillsAndLostAnswers(t *testing.T) {
	underBothProtocols(t, cluster.Config{Controls: 3, Captures: 1}, func(t *testing.T, l lab, _ kv.Protocol) {
		from, writers := l.now(), l.writers(60)
		for name, do := range l.writers(0) {
			writers["hasty-"+name] = do
		}
		writers["go"] = l.goWriter

		var mu sync.Mutex
		told, commits := map[string]string{}, map[string]*atomic.Int64{} // From each transaction's name to its timestamp; by writer.
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer func() { stop(); running.Wait() }()
		for name, do := range writers {
			count := new(atomic.Int64)
			commits[name] = count
			running.Go(func() {
				for n := 0; sleep.For(ctx, 40*time.Millisecond); n++ {
					id := fmt.Sprint(name, "-", n)
					verb, a, b := "count", "a,z", "name="+id
					if n%2 == 1 && name != "go" {
						verb, a, b = "write", "b=,y=,"+b, ""
					}
					if got, err := do(verb, a, b); err == nil && !strings.HasPrefix(got, "aborted") {
						mu.Lock()
						told[id] = got
						mu.Unlock()
						count.Add(1)
					}
				}
			})
		}
		goOn := func(after string) {
			for name, count := range commits {
				due := count.Load() + 2
				await(t, name+" commits after "+after, func() bool { return count.Load() >= due })
			}
		}
		goOn("the start")
		for range 3 {
			mend := l.loseAnswers()
			time.Sleep(200 * time.Millisecond)
			mend()
			goOn("lost answers")
		}
		for _, victim := range []func() *cluster.Node{l.firstLeader, l.oracle} {
			var n *cluster.Node
			await(t, "a victim is found", func() bool { n = victim(); return n != nil })
			n.Kill()
			goOn("the death of " + n.Name)
			must(t, n.Start(), l.WaitReady(t.Context()))
		}
		stop()
		running.Wait()

		fed, counts := map[string]string{}, map[string]int{}
		for _, txn := range l.transactions(from, l.now()) {
			if len(txn.Changes) != 3 {
				t.Errorf("a transaction is torn: %v", txn)
			}
			for _, c := range txn.Changes {
				switch key := string(c.Key); key {
				case "name":
					fed[string(c.Value)] += txn.TS.String()
				case "a", "z":
					if counts[key]++; string(c.Value) != strconv.Itoa(counts[key]) {
						t.Fatalf("write %d of the counter %s has the value %s", counts[key], key, c.Value)
					}
				}
			}
		}
		if !maps.Equal(fed, told) {
			t.Errorf("the feed has %v, and the writers were told %v", fed, told)
		}
	})
}

func (l lab) firstLeader() *cluster.Node {
	control := l.db.TiKV().GetPDClient()
	place, err := control.GetRegion(l.t.Context(), []byte("a"))
	if err != nil || place == nil {
		return nil
	}
	store, _ := control.GetStore(l.t.Context(), place.Leader.GetStoreId())
	return l.NodeAt(store.GetAddress())
}

func (l lab) oracle() *cluster.Node {
	status, err := l.admin.Status(l.t.Context())
	if err != nil {
		return nil
	}
	return l.NodeAt(status.Oracle)
}

// BenchmarkCommits times one writer's transactions, one after another, each across three ranges.
func BenchmarkCommits(b *testing.B) {
	spread := func(keys int) string { return listOf("a%d=#100,k%[1]d=#100,z%[1]d=#100", keys/3) }
	for _, protocol := range []kv.Protocol{kv.Sequenced, kv.TwoPhase} {
		b.Run(protocol.String(), func(b *testing.B) {
			for name, do := range startLab(b, protocol, cluster.Config{Captures: 1}).writers(60) {
				for range 300 { // Java's compiler needs these.
					do.commits(b, "count", "a,z", "k=1")
				}
				for _, c := range [][4]string{
					{"write-3", "write", spread(3)}, {"update-3", "count", "a,z", "k=1"}, {"write-300", "write", spread(300)}, {"write-6000", "write", spread(6000)},
				} {
					b.Run(name+"/"+c[0], func(b *testing.B) {
						for b.Loop() {
							do.commits(b, c[1], c[2], c[3])
						}
					})
				}
			}
		})
	}
}
