package conformance

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func (s site) admin(addresses ...string) *client.Admin {
	admin := must(client.NewAdmin(client.AdminConfig{Control: addresses}))
	s.Cleanup(admin.Close)
	return admin
}

// awaitLeave makes the runbook's one check before a step, again and again with no pause.
func (s site) awaitLeave(admin *client.Admin) {
	s.Helper()
	for ctx := s.context(); ; {
		st, err := admin.Status(ctx)
		up := 0
		for i := 0; err == nil && i < len(st.Controls); i++ {
			if st.Controls[i].Up {
				up++
			}
		}
		if err == nil && st.Ready && up == len(s.Controls) {
			return
		}
		if ctx.Err() != nil {
			s.Fatalf("status never allowed the next step: %+v, %v", st, err)
		}
	}
}

// keepWriting writes new keys and splits ranges until stop is called, which returns the keys that were confirmed.
func (s site) keepWriting(admin *client.Admin) (stop func() []string) {
	const maxSplits = 40
	ctx, cancel := context.WithCancel(s.Context())
	var wg sync.WaitGroup
	confirmed := make([][]string, 2)
	for w := range confirmed {
		wg.Go(func() {
			for i := 0; sleep.For(ctx, 10*time.Millisecond); i++ {
				key := fmt.Sprintf("load/%02d/%d/%d", i%maxSplits, w, i)
				start, err := s.db.GetTimestamp(ctx)
				if err != nil {
					continue
				}
				if txn, err := s.db.Begin(tikv.WithStartTS(start)); err == nil && txn.Set([]byte(key), []byte(key)) == nil && txn.Commit(ctx) == nil {
					confirmed[w] = append(confirmed[w], key)
				}
			}
		})
	}
	wg.Go(func() {
		for i := 1; i < maxSplits && sleep.For(ctx, 300*time.Millisecond); i++ {
			_ = admin.Split(ctx, fmt.Appendf(nil, "load/%02d", i)) // It may meet a node that is stopping.
		}
	})
	stop = func() []string {
		cancel()
		wg.Wait()
		return slices.Concat(confirmed...)
	}
	s.Cleanup(func() { stop() })
	return stop
}

// Each step follows the moment that status allows it, as in a script.
func TestTheRunbooksProceduresLoseNothingAndStopNoRange(t *testing.T) {
	s := startSite(t, cluster.Config{Controls: 3, Racks: 3, Captures: 1, Args: map[cluster.Role][]string{cluster.Control: {"--repair-after", "1s"}}})
	admin, from := s.admin(s.ControlAddrs()...), s.now()
	stop := s.keepWriting(admin)
	nodes := slices.Concat(s.Controls, s.Stores)
	for _, n := range nodes { // A rolling restart.
		s.awaitLeave(admin)
		n.Stop()
		now := s.now() // A checkpoint above it needs control and every range.
		s.eventually("the checkpoint goes on without "+n.Name, func() bool {
			st, err := admin.Status(s.context())
			return err == nil && len(st.Captures) > 0 && ts(st.Captures[0].Checkpoint) > now
		})
		s.must(n.Start())
	}
	for _, n := range nodes { // Every disk.
		s.awaitLeave(admin)
		n.Kill()
		s.must(os.RemoveAll(n.Dir))
		s.must(n.Start())
	}
	old := slices.Clone(s.Stores)
	for _, n := range old { // Every machine of a store. One that is switched off closes no connection.
		s.awaitLeave(admin)
		n.Pause()
		s.must(must(s.Add(cluster.Store)).Start())
	}
	s.awaitLeave(admin)
	each(old, (*cluster.Node).Kill)

	s.keptAll(stop(), from)
}

// keptAll requires that some keys of keepWriting are in the store, and in the feed since a timestamp.
func (s site) keptAll(confirmed []string, from ts) {
	s.Helper()
	until := s.now()
	inFeed, inStore := map[string]bool{}, map[string]bool{}
	for _, change := range s.feed("from=%d", from).past(until) {
		inFeed[change.Key] = true
	}
	for it := must(s.db.GetSnapshot(uint64(until)).Iter([]byte("load/"), []byte("load0"))); it.Valid(); s.must(it.Next()) {
		inStore[string(it.Key())] = true
	}
	for _, key := range confirmed {
		if !inFeed[key] || !inStore[key] {
			s.Fatalf("%s was confirmed; in the feed: %t, in the store: %t", key, inFeed[key], inStore[key])
		}
	}
	note.Printf(s, "%d commits were confirmed", len(confirmed))
}

func TestStatusAllowsNoStepWhileOneMoreFailureWouldStopTheCluster(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Controls: 3, Captures: 1})
	admin := s.admin(s.control)
	cut := func(a, b *cluster.Node) (lift func()) {
		return rig.Apply(fault.Rule{From: []string{a.Name}, To: []string{b.Name}, Cut: true, Reset: true})
	}
	await := func(what string, shows func(*client.ClusterStatus) bool) {
		s.eventually(what, func() bool { st, err := admin.Status(s.context()); return err == nil && shows(st) })
	}
	for path, ready := range map[string]string{"/v1/status": `"ready":true`, "/metrics": "\nrangefeed_control_ready 1\n"} {
		says := func() bool { return strings.Contains(s.text(s.control, path), ready) }
		s.eventually(path+" says ready", says)
		if s.Stores[2].Pause(); says() {
			t.Errorf("%s says ready after a store was switched off", path)
		}
		s.Stores[2].Resume()
	}

	s.awaitLeave(admin)
	s.place(`transfer {"key":"a","to":%d}`, s.storeID(s.Stores[0]))
	lift := rig.Apply(fault.Rule{From: []string{s.Stores[0].Name, s.Stores[1].Name}, To: []string{s.Stores[2].Name}, BytesPerSec: 100 << 10})
	s.commit("large", strings.Repeat("x", 1<<20), "larger", strings.Repeat("y", 2<<20))
	if st, err := admin.Status(s.context()); err == nil && st.Ready {
		t.Error("ready, while a store needs half a minute to get the last commit")
	}
	lift()

	s.awaitLeave(admin)
	lift = cut(s.Stores[1], s.Stores[2])
	await("status names a store that another does not hear", func(st *client.ClusterStatus) bool { return !st.Ready && len(st.Unreached) > 0 })
	s.eventually("the page agrees", func() bool { return strings.Contains(s.text(s.control, "/overview"), `"ready":false`) })
	lift()

	s.awaitLeave(admin)
	cut(s.Controls[1], s.Controls[2])
	await("status names a broken link of control", func(st *client.ClusterStatus) bool {
		return strings.Contains(fmt.Sprint(st.Controls), "does not reach peer address")
	})
}

// Nobody can read or acknowledge meanwhile.
func TestNoOutageUsesUpAHold(t *testing.T) {
	const outage, leastGain = 4 * time.Second, 1500 * time.Millisecond
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	admin := s.admin(s.control)
	s.rangefeed(0, "consumer", "ack", "billing", fmt.Sprint(s.now()))
	expiry := func() (at client.Timestamp) {
		s.eventually("control answers", func() bool {
			st, err := admin.Status(s.context())
			if err == nil {
				at = st.Consumers[0].Expires
			}
			return err == nil
		})
		return at
	}
	pause := func(nodes ...*cluster.Node) func() func() {
		return func() func() {
			each(nodes, (*cluster.Node).Pause)
			return func() { each(nodes, (*cluster.Node).Resume) }
		}
	}
	for name, begin := range map[string]func() (end func()){
		"control is paused":     pause(s.Controls...),
		"two stores are paused": pause(s.Stores[:2]...),
		"capture is paused":     pause(s.Captures...),
		"control is cut off": func() func() {
			return rig.Apply(fault.Rule{From: []string{s.Controls[0].Name}, To: []string{s.Stores[0].Name, s.Stores[1].Name, s.Stores[2].Name}, Cut: true})
		},
	} {
		var before client.Timestamp
		s.eventually("the hold ages", func() bool {
			before = expiry()
			time.Sleep(time.Second)
			return expiry() == before
		})
		end := begin()
		time.Sleep(outage)
		end()
		s.eventually("the hold has gained the time in which "+name, func() bool { return expiry().Sub(before) >= leastGain })
	}
}

// The transaction stays open, so only a push lets the checkpoint pass its second lock.
func TestABrokenLinkBetweenTwoStoresDoesNotStopTheCheckpoint(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	s.call(s.control, `POST /v1/ranges/split {"keys":["m"]}`).is(200)
	first, second := s.Stores[0].Name, s.Stores[1].Name
	for i, rule := range []fault.Rule{
		{From: []string{first, second}, To: []string{first, second}},
		{From: []string{first}, To: []string{second}},
		{From: []string{second}, To: []string{first}},
	} {
		s.must(s.WaitReady(s.context()))
		s.place(`transfer {"key":"a","to":%d}`, s.storeID(s.Stores[0]))
		s.place(`transfer {"key":"z","to":%d}`, s.storeID(s.Stores[1]))
		rule.Cut, rule.Reset = true, true
		lift := rig.Apply(rule)
		txn := must(s.db.Begin())
		s.must(txn.Set(fmt.Append(nil, "a", i), []byte("primary")))
		s.must(txn.Set(fmt.Append(nil, "z", i), []byte("secondary")))
		committer := must(transaction.TxnProbe{KVTxn: txn}.NewCommitter(1))
		committer.SetLockTTL(600_000)
		s.must(committer.PrewriteAllMutations(s.context()))
		s.feed("").past(s.now())
		lift()
	}
}
