package conformance

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
	"github.com/rangefeed/rangefeed/internal/lab/stall"
)

const (
	// The largest value crosses a narrow link in eight seconds. The slow-link fault of verify goes down to half this speed.
	narrowBytesPerSec = 512 << 10
	largestValueBytes = 4 << 20
	// slowPatience is over twice as long as anything here needs to cross its link.
	slowPatience = 20 * time.Second
)

var outside = []string{fault.Outside}

func namesOf(nodes []*cluster.Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

// narrow limits a link. The result requires that it has been needed for slowPatience at most, which takes two and a half copies of
// the largest value. The machine's stalls do not count, and each new leader that one causes needs a copy more.
func (s site) narrow(rig *fault.Rig, from, to []string) (checkCopies func()) {
	var carried atomic.Int64
	watch, before := stall.Start(s.T), s.leaderChanges()
	rig.Apply(fault.Rule{From: from, To: to, BytesPerSec: narrowBytesPerSec, Carried: &carried})
	return func() {
		took, limit, changes := watch.Elapsed(), slowPatience, int64(s.leaderChanges()-before)
		if watch.Stalled() >= stall.Least {
			limit += time.Duration(changes*largestValueBytes/narrowBytesPerSec) * time.Second
		}
		if took > limit || carried.Load() > int64(limit/time.Second)*narrowBytesPerSec {
			s.Errorf("the narrow link has carried %d bytes in %s and %s of stalls, with %d changes of leader", carried.Load(), took, watch.Stalled(), changes)
		}
	}
}

// readsOneChange requires that the Go client reads the one change between two timestamps.
func (s site) readsOneChange(cfg client.Config, from, until ts) {
	s.Helper()
	c, err := client.New(cfg)
	s.must(err)
	defer c.Close()
	ctx := s.context()
	r, err := c.Read(ctx, client.Options{From: new(client.Timestamp(from)), Until: new(client.Timestamp(until))})
	s.must(err)
	defer r.Close()
	changes := 0
	for _, err := range r.Changes(ctx) {
		if err != nil {
			s.Fatalf("the reader got %d changes, and reconnected %d times: %v", changes, r.Reconnects(), err)
		}
		changes++
	}
	if changes != 1 {
		s.Fatalf("the reader got %d changes", changes)
	}
}

// commitsOneValue requires that a client which is opened now commits a value at its first try.
func (s site) commitsOneValue(size int) {
	s.Helper()
	db, err := kv.Open(s.context(), kv.Config{Control: s.ControlAddrs()})
	s.must(err)
	s.Cleanup(func() { db.Close() })
	txn, err := db.Begin()
	s.must(err)
	s.must(errors.Join(txn.Set([]byte("doc"), []byte(strings.Repeat("x", size))), txn.Commit(s.context())))
}

func TestALargeValueReachesCaptureOverANarrowLink(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	from := s.now()
	s.feed("from=%d", from).past(s.now())
	defer s.narrow(rig, namesOf(s.Stores), namesOf(s.Captures))()
	written := s.commit("doc", strings.Repeat("x", largestValueBytes))
	s.readsOneChange(client.Config{Addresses: s.CaptureAddrs()}, from, written[0].TS)
}

func TestALargeValueReachesTheGoReaderOverANarrowLink(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	from := s.now()
	written := s.commit("doc", strings.Repeat("x", largestValueBytes))
	defer s.narrow(rig, namesOf(s.Captures), outside)()
	// A quarter of the default keeps the test short: the silence then doubles to four seconds at most.
	s.readsOneChange(client.Config{Addresses: []string{s.Captures[0].Addr()}, Silence: 250 * time.Millisecond}, from, written[0].TS)
}

func TestOurWriterCommitsWithARoundTripOf300Milliseconds(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	rig.Apply(fault.Rule{From: namesOf(s.Stores), To: outside, Delay: 300 * time.Millisecond})
	watch := stall.Start(t)
	if s.commitsOneValue(10); watch.Elapsed() > slowPatience {
		t.Errorf("the commit took %s", watch.Elapsed())
	}
}

func TestOurWriterCommitsWithARoundTripOf600MillisecondsToEveryNode(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	rig.Apply(fault.Rule{From: namesOf(s.Nodes()), To: outside, Delay: 600 * time.Millisecond})
	db := must(kv.Open(s.context(), kv.Config{Control: s.ControlAddrs()}))
	defer db.Close()
	// The first transaction can use up its time to live on look-ups and on dialling.
	for ctx := s.context(); ; {
		txn := must(db.Begin())
		if err := errors.Join(txn.Set([]byte("doc"), []byte("far")), txn.Commit(ctx)); err == nil {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("nothing has committed: %v", err)
		}
	}
}

func TestOurWriterLosesNoTransactionWhenTheStoresBecomeDistant(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond} {
		s.restart(nil, intact) // For a new client. One that has measured the jump before counts as distant, which is the next test's case.
		s.commit("doc", "near")
		undo := rig.Apply(fault.Rule{From: namesOf(s.Stores), To: outside, Delay: delay})
		txn := must(s.db.Begin())
		if err := errors.Join(txn.Set([]byte("doc"), []byte("far")), txn.Commit(s.context())); err != nil {
			t.Errorf("the first commit from %s away failed: %v", delay, err)
		}
		undo()
	}
}

func TestOurDistantWriterLosesNoTransactionWhenItsRoundTripJumps(t *testing.T) {
	if knownbug.Expected(t, "A Go writer that is over 100 ms from the stores can lose a transaction when its round trip jumps", "the first commit after the jump was rolled back") {
		return
	}
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	undoDistance := rig.Apply(fault.Rule{From: namesOf(s.Nodes()), To: outside, Delay: 120 * time.Millisecond})
	db := must(kv.Open(s.context(), kv.Config{Control: s.ControlAddrs()}))
	defer db.Close()
	commit := func(value string) error {
		txn := must(db.Begin())
		return errors.Join(txn.Set([]byte("doc"), []byte(value)), txn.Commit(s.context()))
	}
	for range 6 { // The client measures the round trip meanwhile, which needs six round trips.
		s.eventually("the writer commits from afar", func() bool { return commit("far") == nil })
	}
	undoJump := rig.Apply(fault.Rule{From: namesOf(s.Stores), To: outside, Delay: 580 * time.Millisecond})
	err := commit("farther")
	undoJump()
	undoDistance()
	switch held := string(must(must(s.db.Begin()).Get(s.context(), []byte("doc"))).Value); {
	case err != nil && held == "far":
		t.Errorf("the first commit after the jump was rolled back: %v", err)
	case err != nil || held != "farther":
		t.Errorf("the commit gave %v, and the key has %q", err, held)
	}
}

func TestOurDistantWriterGoesOnAfterTheStoresHaveRestarted(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	s.commit("doc", "near")
	rig.Apply(fault.Rule{From: namesOf(s.Stores), To: outside, Delay: 300 * time.Millisecond})
	commit := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		txn := must(s.db.Begin())
		return errors.Join(txn.Set(fmt.Append(nil, txn.StartTS()), []byte("far")), txn.Commit(ctx))
	}
	s.commit("doc", "far")
	each(s.Stores, (*cluster.Node).Kill)
	_ = commit(3 * time.Second) // This makes the client doubt every store.
	s.must(errors.Join(s.Start(), s.WaitReady(s.context())))
	if err := commit(slowPatience / 2); err != nil {
		t.Errorf("the cluster is ready, and the commit failed: %v", err)
	}
}

func TestOurWriterCommitsALargeValueOverANarrowLink(t *testing.T) {
	s, rig := startRiggedSite(t, cluster.Config{Captures: 1})
	defer s.narrow(rig, outside, namesOf(s.Stores))()
	s.commitsOneValue(largestValueBytes)
}
