//go:build integration

package integration

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

// TestContract is what every sink promises. Each case runs real sink processes
// between a real cluster under load and a real destination, which must end up
// equal to the store.
func TestContract(t *testing.T) {
	t.Parallel()
	for kind, start := range systems {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s, l := start(t), startLab(t)
			run := func(title, name string, story func(*trial)) {
				t.Run(title, func(t *testing.T) { story(&trial{T: t, lab: l, system: s, name: name}) })
			}
			run("KilledAtAnyPoint", "killed", killedAtAnyPoint)
			run("PausedWhileASecondCopyTakesOver", "paused", pausedWhileASecondCopyTakesOver)
			run("DestinationCrashes", "crashed", destinationCrashes)
			run("CaptureFails", "capture", captureFails)
			run("RestartedWithOnePartitionLagging", "parts", restartedWithOnePartitionLagging)
			run("WorkersComeAndGo", "workers", workersComeAndGo)
			run("KilledInAHugeTransaction", "huge", killedInAHugeTransaction)
			run("RefusedRecordIsNeverSkippedSilently", "refused", refusedRecord)
			run("ChangedSettingsAreRefused", "settings", changedSettings)
			run("ClusterIsRestoredOrReplaced", "restored", clusterIsRestoredOrReplaced)
			run("RestoreLosesOnePartitionsPosition", "half", restoreLosesOnePartitionsPosition)
			run("LoadOutlastsItsSnapshot", "long", loadOutlastsItsSnapshot)
			run("ResumePointTooOld", "old", resumePointTooOld) // Last, since it raises the horizon.
		})
	}
}

type trial struct {
	*testing.T
	lab    *lab
	system system
	name   string
	from   client.Timestamp
	load   workload
	// If the horizon has passed from, collected is the sum of the changes between the two.
	horizon   client.Timestamp
	collected client.Sum
}

// begin fills the store, keeps writing to it, and picks the snapshot's timestamp.
func (t *trial) begin(rows int) {
	for first := 0; first < rows; first += 1000 {
		must(t, t.lab.commit(t.Context(), numbered(t.name+"/", first, 1000, 100)))
	}
	t.load = t.lab.startWorkload(t, t.name)
	t.from = t.lab.now(t)
}

func (t *trial) start(flags ...string) *process {
	return t.lab.startSink(t, t.system, t.name, append(flags, "--snapshot", "--from", t.from.String())...)
}

// catchUp waits until the sinks, one for each partition, have all that is committed by now.
func (t *trial) catchUp(sinks ...*process) client.Timestamp {
	t.Helper()
	now := t.lab.now(t)
	for i, s := range sinks {
		consumer := t.name
		if len(sinks) > 1 {
			consumer = fmt.Sprint(t.name, ".", i)
		}
		t.lab.waitForAck(t, consumer, now, s)
	}
	return now
}

// finish stops the load, lets the sinks catch up unaided, and compares.
func (t *trial) finish(sinks ...*process) {
	t.Helper()
	t.load.stop()
	until := t.catchUp(sinks...)
	for _, s := range sinks {
		s.signal(syscall.SIGTERM)
		s.expectExit(t, 0, "")
	}
	audit, err := t.lab.feed.Audit(t.Context(), max(t.from, t.horizon), until, client.Keys{Prefix: []byte(t.name + "/")})
	must(t, err)
	if audit = audit.Plus(t.collected); audit.Count == 0 {
		t.Fatal("nothing was committed, so the case proves nothing")
	}
	// Once more, to end whatever a stopped copy left open, and to see that a repeat adds nothing.
	for i := range sinks {
		t.start("--until", "0", "--partition", fmt.Sprint(i, "/", len(sinks))).expectExit(t, 0, "")
	}
	got := t.system.read(t, t.name)
	sameRows(t, got.rows, t.lab.scan(t, t.name+"/", until))
	if got.log != nil && *got.log != audit {
		t.Fatalf("the destination's changes add up to %+v, and the stores' to %+v", *got.log, audit)
	}
}

func (t *trial) sleepUpTo(d time.Duration) { time.Sleep(time.Duration(chance.Of(t).Int64N(int64(d)))) }

func killedAtAnyPoint(t *trial) {
	t.begin(20_000)
	// Lives that grow longer end in the start, the claim, the snapshot and the catch-up.
	for life := 10 * time.Millisecond; life < 2*time.Second; life += life / 3 {
		s := t.start()
		time.Sleep(life)
		if !s.running() {
			t.Fatal("the sink has exited")
		}
		s.kill()
	}
	for range 5 {
		s := t.start()
		t.catchUp(s)
		t.sleepUpTo(100 * time.Millisecond)
		s.kill()
	}
	t.finish(t.start())
}

func pausedWhileASecondCopyTakesOver(t *trial) {
	t.begin(1000)
	current := t.start()
	t.catchUp(current)
	for round := range 5 {
		stale := current
		t.sleepUpTo(100 * time.Millisecond)
		if round > 0 { // In the first round both run at once.
			stale.signal(syscall.SIGSTOP)
		}
		current = t.start()
		t.catchUp(current)
		stale.signal(syscall.SIGCONT)
		stale.expectExit(t, 1, "has taken over")
	}
	t.finish(current)
}

func destinationCrashes(t *trial) {
	t.begin(1000)
	s := t.start()
	for range 2 {
		t.catchUp(s)
		t.sleepUpTo(100 * time.Millisecond)
		t.system.Crash()
		time.Sleep(time.Second)
		t.system.Start()
	}
	t.finish(s)
}

func captureFails(t *trial) {
	t.begin(1000)
	s, a, b := t.start(), t.lab.Captures[0], t.lab.Captures[1]
	t.catchUp(s)
	a.Kill()
	t.catchUp(s)
	must(t, a.Start(), a.WaitHealthy(t.Context()))
	b.Pause()
	t.catchUp(s)
	a.Kill()
	b.Kill()
	time.Sleep(time.Second)
	must(t, os.RemoveAll(a.Dir), os.RemoveAll(b.Dir), a.Start(), b.Start())
	t.finish(s)
}

func restartedWithOnePartitionLagging(t *trial) {
	t.begin(3000)
	sinks := make([]*process, 3)
	startAll := func() {
		for i := range sinks {
			sinks[i] = t.start("--partition", fmt.Sprint(i, "/", len(sinks)))
		}
	}
	startAll()
	t.catchUp(sinks...)
	sinks[1].signal(syscall.SIGSTOP)
	t.lab.waitForAck(t, t.name+".0", t.lab.now(t).Add(time.Second), sinks[0])
	for _, s := range sinks {
		s.kill()
	}
	startAll()
	t.finish(sinks...)
}

func killedInAHugeTransaction(t *trial) {
	t.begin(0)
	s := t.start()
	t.catchUp(s)
	// Larger than any sink's buffer, chunk or row group.
	must(t, t.lab.commit(t.Context(), numbered(t.name+"/big/", 0, 40_000, 1000)))
	// Lives that grow longer, so that several end inside it however fast the machine is.
	committed := t.lab.now(t)
	for life := 50 * time.Millisecond; life < patience; life += life / 2 {
		s.kill()
		s = t.start()
		time.Sleep(life)
		if c, err := t.lab.feed.Consumer(t.Context(), t.name); err == nil && c.TS >= committed {
			break
		}
	}
	for range 3 {
		t.sleepUpTo(time.Second)
		s.kill()
		s = t.start()
	}
	t.finish(s)
}

func refusedRecord(t *trial) {
	t.from = t.lab.now(t)
	if o, ok := t.system.(openSearchSystem); ok {
		o.declare(t, t.name, unfitField)
	}
	bad, unfit := t.name+"/bad", t.system.unfit()
	want := map[string]string{t.name + "/a": `{"n":1}`, t.name + "/z": `{"n":2}`}
	if unfit == nil { // Then even the largest value must arrive.
		want[bad] = strings.Repeat("\xff", 4<<20)
		must(t, t.lab.commit(t.Context(), want))
		t.start("--until", t.lab.now(t).String()).expectExit(t, 0, "")
		sameRows(t, t.system.read(t, t.name).rows, want)
		return
	}
	want[bad] = string(unfit)
	must(t, t.lab.commit(t.Context(), want))
	delete(want, bad)
	until := t.lab.now(t).String()
	for range 2 { // A restart must not get past it either.
		t.start("--until", until).expectExit(t, 1, `refuses key "`+bad+`"`)
	}

	// The letter is in the destination, so it outlasts the process, and is not lost by a replay that fails.
	for _, flag := range []string{"--dead-letter", "--dead-letter=false"} {
		t.start("--until", until, flag).expectExit(t, 0, "")
		sameRows(t, t.system.read(t, t.name).rows, want)
		sameLines(t.T, t.system.deadLetters(t, t.name, t.name), bad)
		t.lab.expectStatus(t, t.name+` .*DEAD LETTERS OUTSTANDING: 1`)
	}
}

func changedSettings(t *trial) {
	t.from = t.lab.now(t)
	until := []string{"--until", t.from.String()}
	t.start(until...).expectExit(t, 0, "")
	t.start(slices.Concat(until, []string{"--prefix", "other/"})...).expectExit(t, 1, "load a new")
	t.start(slices.Concat(until, []string{"--partition", "0/2"})...).expectExit(t, 1, "load a new")
}

func clusterIsRestoredOrReplaced(t *trial) {
	t.lab = startLab(t)
	t.from = t.lab.now(t)
	backup := t.TempDir()
	restart := func(change func(*cluster.Node) error) { t.lab.restart(t, change) }
	invoices := map[string]string{t.name + "/1": `{"n":1}`}
	must(t, t.lab.commit(t.Context(), invoices))
	s := t.start()
	t.catchUp(s)
	restart(func(n *cluster.Node) error { return n.BackUp(backup) })
	invoices[t.name+"/2"] = `{"n":2}`
	eventually(t, "the second invoice commits", func() error { return t.lab.commit(t.Context(), invoices) })
	stored := t.catchUp(s)

	restart(func(n *cluster.Node) error { return n.Restore(backup) })
	eventually(t, "the third invoice commits", func() error { return t.lab.commit(t.Context(), map[string]string{t.name + "/3": `{"n":3}`}) })
	s.expectExit(t, 4, "another history")
	t.start().expectExit(t, 4, "restored to an earlier state")
	t.start("--until", stored.String()).expectExit(t, 4, "restored to an earlier state")
	restart(func(n *cluster.Node) error { return os.RemoveAll(n.Dir) })
	t.start().expectExit(t, 4, "this is cluster")
	sameRows(t, t.system.read(t, t.name).rows, invoices)
}

// A partition whose own position is good would otherwise put another history beside that of the first.
func restoreLosesOnePartitionsPosition(t *trial) {
	t.lab = startLab(t)
	t.from = t.lab.now(t)
	backup := t.TempDir()
	write := func(size int) {
		eventually(t, "the invoices commit", func() error { return t.lab.commit(t.Context(), numbered(t.name+"/", 0, 40, size)) })
	}
	write(100)
	sinks := []*process{t.start("--partition", "0/3"), t.start("--partition", "1/3")}
	t.catchUp(sinks...)
	t.lab.restart(t, func(*cluster.Node) error { return nil })
	write(101)
	t.catchUp(sinks...) // A restart that loses nothing stops neither.

	sinks[1].signal(syscall.SIGSTOP)
	t.lab.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	write(102)
	t.lab.waitForAck(t, t.name+".0", t.lab.now(t), sinks[0])
	t.lab.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	sinks[0].expectExit(t, 4, "another history")
	sinks[1].signal(syscall.SIGCONT)
	sinks[1].expectExit(t, 4, "the position of partition 0")
	write(103)
	for _, partition := range []string{"1/3", "2/3"} {
		t.start("--partition", partition, "--until", t.lab.now(t).String()).expectExit(t, 4, "the position of partition 0")
	}

	t.lab = startLab(t)
	t.from = t.lab.now(t)
	t.start("--partition", "2/3", "--until", t.from.String()).expectExit(t, 4, "this is cluster")
}

func resumePointTooOld(t *trial) {
	t.from = t.lab.now(t)
	t.start("--until", t.from.String()).expectExit(t, 0, "")
	t.lab.forceHorizon(t)
	t.start().expectExit(t, 3, "too old")
}
