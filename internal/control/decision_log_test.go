package control_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/control"
	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// switchDecisionLog returns a timestamp from which on transactions follow the mode.
func switchDecisionLog(t testing.TB, control []string, link *uplink.Link, mode adminapi.LogMode) timestamp.TS {
	admin := must(client.NewAdmin(client.AdminConfig{Control: control}))(t)
	defer admin.Close()
	check(t, admin.SetDecisionLog(bounded(t), mode))
	var now timestamp.TS
	controltest.Eventually(t, func() (err error) {
		view, _ := link.View()
		now, err = link.Timestamp(bounded(t))
		if setting := view.DecisionLog; setting.GetMode().Name() != string(mode) || setting.Logs(uint64(now)) != (mode != adminapi.LogOff) {
			return fmt.Errorf("at %d, the setting is %v", now, setting)
		}
		return err
	})
	return now
}

// A logRig is three control nodes with the log of decisions switched on. The test plays the stores.
type logRig struct {
	*testing.T
	*controltest.Cluster
	link   *uplink.Link
	stores *controltest.Stores
	serial uint64
}

// With fewer than three stores there is no range, so nothing is ever settled.
func newLogRig(t *testing.T, stores int, cfg control.Config) *logRig {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{Nodes: 3, Config: cfg})
	r := &logRig{T: t, Cluster: c, link: c.Link(), stores: c.Stores()}
	r.stores.Add(stores, stores)
	switchDecisionLog(t, c.Addresses(), r.link, adminapi.LogOn)
	return r
}

// exchange sends a message in one session after another, until one has an answer to it.
func (r *logRig) exchange(m *sequence.Up) (answer *sequence.Down) {
	for ctx := bounded(r); answer == nil; {
		session := r.link.OpenSession(ctx, true, nil)
		if session == nil {
			r.Fatal("no session has answered")
		}
		session.Send(m)
		session.Run(func(m *sequence.Down) {
			if len(m.Answers)+len(m.Verdicts)+len(m.Guards) > 0 && answer == nil {
				answer = m
				session.Close()
			}
		})
	}
	return answer
}

func (r *logRig) begin() sequence.Name {
	return sequence.Name{Start: must(r.link.Timestamp(bounded(r)))(r)}
}

func (r *logRig) vote(name sequence.Name) timestamp.TS {
	r.serial++
	votes := []sequence.Vote{{Part: sequence.Part{Name: name, Count: 1}, Mark: 1, Serial: r.serial}}
	return r.exchange(&sequence.Up{Mark: 1, Votes: votes, Store: 1, Incarnation: 1}).Answers[0].Commit
}

// commit returns a transaction that has been stamped.
func (r *logRig) commit() (name sequence.Name, stamp timestamp.TS) {
	for stamp == 0 {
		name = r.begin()
		stamp = r.vote(name)
	}
	return name, stamp
}

// expectVerdict asks again when it is told to, as a store does.
func (r *logRig) expectVerdict(name sequence.Name, want sequence.Verdict) {
	r.Helper()
	var got sequence.Verdict
	controltest.Eventually(r, func() error {
		if got = r.exchange(&sequence.Up{Questions: []sequence.Name{name}}).Verdicts[0]; got.Later {
			return fmt.Errorf("there is no verdict on %d", name.Start)
		}
		return nil
	})
	if got != want {
		r.Fatalf("the verdict on %d is %+v, want %+v", name.Start, got, want)
	}
}

func (r *logRig) oracle() *controltest.Node {
	return r.Nodes[slices.Index(r.Addresses(), must(r.Admin().WaitReady(bounded(r), 0, 0))(r).Oracle)]
}

func (r *logRig) awaitLog(n *controltest.Node, is func(adminapi.DecisionLog) bool) {
	controltest.Eventually(r, func() error {
		if log := n.Status().DecisionLog; !is(log) {
			return fmt.Errorf("the log is %+v", log)
		}
		return nil
	})
}

func TestTheNextOracleKnowsEveryLoggedStampAndMakesNoneForAnEarlierTransaction(t *testing.T) {
	r := newLogRig(t, 1, control.Config{})
	stamped, stamp := r.commit()
	barred, late := r.begin(), r.begin()
	r.expectVerdict(stamped, sequence.Verdict{Commit: stamp})
	r.expectVerdict(barred, sequence.Verdict{})
	if stamp := r.vote(barred); stamp != 0 {
		t.Fatalf("a transaction was stamped %d after its bar", stamp)
	}

	check(t, r.Nodes[slices.Index(r.Addresses(), r.Nodes[0].Status().Oracle)].Stop())
	r.expectVerdict(stamped, sequence.Verdict{Commit: stamp})
	if stamp := r.vote(late); stamp != 0 {
		t.Fatalf("a transaction of the earlier epoch was stamped %d, though its bar would have been forgotten", stamp)
	}
	r.expectVerdict(late, sequence.Verdict{})
	next, stamp := r.commit()
	r.expectVerdict(next, sequence.Verdict{Commit: stamp})
}

func TestTheLogOutlivesEveryDiskOfControlIfTheyAreEmptiedInTurn(t *testing.T) {
	r := newLogRig(t, 1, control.Config{})
	name, stamp := r.commit()
	for _, n := range r.Nodes {
		check(t, errors.Join(n.Stop(), os.RemoveAll(n.Dir)))
		r.expectVerdict(name, sequence.Verdict{Commit: stamp})
		n.Start()
		r.awaitLog(n, func(log adminapi.DecisionLog) bool { return log.Bytes > 0 })
	}
	r.expectVerdict(name, sequence.Verdict{Commit: stamp})
}

func TestAColdStartKeepsALoggedStampThatAnOldDiskLacksAndHasItsPartsAskEachOther(t *testing.T) {
	r := newLogRig(t, 1, control.Config{})
	r.commit()
	old := r.Nodes[0]
	restore := stopAndBackUp(t, old)
	old.Start()
	old.Status()
	name, stamp := r.commit()
	for _, n := range r.Nodes[1:] {
		check(t, n.Stop())
	}
	restore()
	for _, n := range r.Nodes {
		n.Start()
	}
	r.expectVerdict(name, sequence.Verdict{Commit: stamp, Unsure: true})
}

func TestALogThatCannotSettleIsSuspendedUntilItDoes(t *testing.T) {
	r := newLogRig(t, 3, control.Config{MaxDecisionBytes: 8 << 10})
	r.stores.SetLaggard(&pb.Laggard{RangeId: 1, Resolved: uint64(r.begin().Start)})
	name, stamp := r.commit()
	for range 50 {
		r.commit()
	}
	r.awaitLog(r.oracle(), func(log adminapi.DecisionLog) bool { return log.Suspended })
	controltest.Eventually(t, func() error {
		if view, _ := r.link.View(); view.DecisionLog.Logs(uint64(r.begin().Start)) {
			return errors.New("the stores still log new transactions")
		}
		return nil
	})
	r.expectVerdict(name, sequence.Verdict{Commit: stamp})

	r.stores.SetLaggard(nil)
	for _, n := range r.Nodes {
		r.awaitLog(n, func(log adminapi.DecisionLog) bool {
			return !log.Suspended && log.Mode == adminapi.LogOn && log.Bytes < 1<<10
		})
	}
	r.expectVerdict(name, sequence.Verdict{Unsure: true}) // Only a deposed leader can ask by now.
}

func TestTheLogCannotBeSwitchedOnBeforeItsClusterVersion(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	if err := c.Admin().SetDecisionLog(bounded(t), "on"); err == nil || !strings.Contains(err.Error(), "needs cluster version 4") {
		t.Errorf("with no store to fix the version, the answer is %v", err)
	}
	if err := c.Admin().SetDecisionLog(bounded(t), "yes"); err == nil || !strings.Contains(err.Error(), `"shadow"`) {
		t.Errorf("to an unknown mode, the answer is %v", err)
	}
	check(t, c.Admin().SetDecisionLog(bounded(t), "off"))
}

func TestALargeBatchReachesCaptureWithItsTags(t *testing.T) {
	const count = 2000
	r := newLogRig(t, 1, control.Config{})
	ctx, cancel := context.WithCancel(bounded(t))
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	var mu sync.Mutex
	heard, tagged := false, map[sequence.Name]timestamp.TS{}
	following.Go(func() {
		r.link.FollowDecisions(ctx, func(b *sequence.Batch) {
			mu.Lock()
			defer mu.Unlock()
			heard = true
			b.Find(0, timestamp.Max, func(sequence.Name) bool { return true }, func(tag sequence.Name, commit timestamp.TS) { tagged[tag] = commit })
		})
	})
	await := func(what string, has func() bool) {
		controltest.Eventually(t, func() error {
			r.commit()
			mu.Lock()
			defer mu.Unlock()
			if !has() {
				return errors.New("the follower lacks " + what)
			}
			return nil
		})
	}
	await("its first batch", func() bool { return heard })

	m := &sequence.Up{Mark: 1, Store: 1, Incarnation: 1}
	var answers []sequence.Answer
	for len(answers) == 0 || answers[0].Commit == 0 { // The oracle may have changed.
		start := r.begin().Start
		m.Votes = nil
		for i := range uint64(count) {
			name := sequence.Name{Start: start}
			binary.BigEndian.PutUint64(name.Digest[:], uint64(start)+i)
			m.Votes = append(m.Votes, sequence.Vote{Part: sequence.Part{Name: name, Count: 1}, Mark: 1, Serial: i + 1})
		}
		answers = r.exchange(m).Answers
	}
	await("some stamps", func() bool {
		return len(answers) == count && !slices.ContainsFunc(answers, func(a sequence.Answer) bool { return tagged[m.Votes[a.Ticket].Tag()] != a.Commit })
	})
}

func TestTheLogFollowsTheNumberOfStoresUntilAModeIsChosen(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	stores, admin := c.Stores(), c.Admin()
	expect := func(mode adminapi.LogMode, auto bool) {
		t.Helper()
		if log := c.Nodes[0].Status().DecisionLog; log.Mode != mode || log.Auto != auto {
			t.Fatalf("the log is %+v", log)
		}
	}
	stores.Add(31, 4)
	check(t, admin.SetDecisionLog(bounded(t), adminapi.LogAuto))
	expect(adminapi.LogOff, true)
	last := stores.AddTo("r0")
	controltest.Eventually(t, func() error {
		if view, _ := last.Link.View(); view.DecisionLog.GetMode().Name() != "on" {
			return errors.New("the 32nd store has not heard that the log is on")
		}
		return nil
	})
	expect(adminapi.LogOn, true)
	check(t, admin.SetDecisionLog(bounded(t), adminapi.LogOff))
	expect(adminapi.LogOff, false)
	check(t, admin.SetDecisionLog(bounded(t), adminapi.LogAuto))
	expect(adminapi.LogOn, true)
}
