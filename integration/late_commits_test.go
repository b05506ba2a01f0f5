//go:build integration

package integration

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// A gatedDestination calls gate before each commit.
type gatedDestination struct {
	sink.Destination
	gate func(sink.Progress)
}

type gatedWriter struct {
	sink.Writer
	gate func(sink.Progress)
}

func (d gatedDestination) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w, p, err := d.Destination.Open(ctx, s)
	return gatedWriter{w, d.gate}, p, err
}

func (w gatedWriter) Commit(ctx context.Context, p sink.Progress) error {
	w.gate(p)
	return w.Writer.Commit(ctx, p)
}

// A progressGate is called once the broker has a progress record, and before its transaction ends.
type progressGate func(sink.Progress)

func (gate progressGate) OnProduceRecordUnbuffered(r *kgo.Record, _ error) {
	var p sink.Progress
	if string(r.Key) == "progress" && json.Unmarshal(r.Value, &p) == nil {
		gate(p)
	}
}

// A partition is paused just before a commit. The cluster is restored, the other partition goes on, and then the commit arrives.
func TestKafkasCheckpointsAloneVouchForNoHalfOfALostTransaction(t *testing.T) {
	t.Parallel()
	k := startKafka(t, false)
	t.Run("BeforeItsProgressIsSent", func(t *testing.T) {
		commitLate(t, k, "unsent", func(gate func(sink.Progress)) sink.Destination {
			return gatedDestination{k.destination(t, "unsent"), gate}
		})
	})
	t.Run("AfterItsProgressIsSent", func(t *testing.T) {
		commitLate(t, k, "sent", func(gate func(sink.Progress)) sink.Destination {
			hooked := k
			hooked.options = append(slices.Clip(k.options), kgo.WithHooks(progressGate(gate)))
			return hooked.destination(t, "sent")
		})
	})
}

// A lateCommit is partition 0 of a sink, paused before it commits 40 invoices. The cluster has since been restored without them.
type lateCommit struct {
	*lab
	lost client.Timestamp // Its checkpoint.
	// run runs a partition up to a time.
	run func(partition uint32, until client.Timestamp, d sink.Destination) error
	// resume lets the paused partition go on, and returns how it has ended.
	resume func() error
}

func pauseBeforeCommit(t *testing.T, s system, name string, gated func(gate func(sink.Progress)) sink.Destination) lateCommit {
	l, backup := startLab(t), t.TempDir()
	from := l.now(t)
	run := func(partition uint32, until client.Timestamp, d sink.Destination) error {
		return sink.Run(t.Context(), l.feed, d, sink.Config{
			Name: name, Kind: s.flags(name)[0], Keys: client.Keys{Prefix: []byte("late/"), Partition: client.Partition{Index: partition, Of: 2}},
			From: &from, Until: &until, Interval: time.Hour, Log: slog.New(slog.DiscardHandler),
		})
	}
	must(t, run(0, from, s.destination(t, name)), run(1, from, s.destination(t, name)))
	l.restart(t, func(n *cluster.Node) error { return n.BackUp(backup) })
	eventually(t, "the invoices commit", func() error { return l.commit(t.Context(), numbered("late/", 0, 40, 100)) })

	lost, paused, resumed, ended := l.now(t), make(chan struct{}), make(chan struct{}), make(chan error)
	pause := sync.OnceFunc(func() {
		close(paused)
		<-resumed
	})
	d := gated(func(p sink.Progress) {
		if p.Checkpoint == lost {
			pause()
		}
	})
	go func() { ended <- run(0, lost, d) }()
	select {
	case <-paused:
	case err := <-ended:
		t.Fatal("it ended before its commit:", err)
	}
	l.restart(t, func(n *cluster.Node) error { return n.Restore(backup) })
	return lateCommit{l, lost, run, func() error {
		close(resumed)
		return <-ended
	}}
}

func commitLate(t *testing.T, k kafkaSystem, name string, gated func(gate func(sink.Progress)) sink.Destination) {
	late := pauseBeforeCommit(t, k, name, gated)
	// Nothing of the lost history was stored, so neither has a reason to stop.
	must(t, late.run(1, late.now(t), k.destination(t, name)), late.resume())
	k.vouchesForNoHalf(t, name, late.lost)
}

// vouchesForNoHalf reads a topic by the rule that a time is complete once all partitions have passed it. It returns the number of changes there.
func (k kafkaSystem) vouchesForNoHalf(t *testing.T, name string, lost client.Timestamp) (changes int) {
	latest := map[string]client.Timestamp{}
	k.consume(t, name, func(r *kgo.Record) {
		var e event
		must(t, json.Unmarshal(r.Value, &e))
		if e.Type == "checkpoint" {
			latest[e.Partition] = max(latest[e.Partition], e.TS)
		} else {
			changes++
		}
	})
	if min(latest["0/2"], latest["1/2"]) >= lost && changes > 0 {
		t.Errorf("both checkpoints are past a lost transaction of 40 changes, and the topic has %d", changes)
	}
	return changes
}

func expectAnotherHistory(t *testing.T, errs ...error) {
	t.Helper()
	for i, err := range errs {
		if !errors.As(err, new(*client.HistoryDivergedError)) {
			t.Errorf("run %d ended with %v, want another history", i, err)
		}
	}
}

// The fence aborts the paused partition's transaction, and the broker is killed before it has written any marker. The transaction
// then hangs whole and its outcome is forgotten, so it is committed. That is as if it had been committed before the restore.
func TestKafkasPartitionsAllStopIfTheBrokerForgetsTheAbortOfALostTransaction(t *testing.T) {
	t.Parallel()
	const name, progress = "forgotten", "forgotten.progress.forgotten.0"
	k := startKafka(t, false)
	late := pauseBeforeCommit(t, k, name, func(gate func(sink.Progress)) sink.Destination {
		hooked := k
		hooked.options = append(slices.Clip(k.options), kgo.WithHooks(progressGate(gate)))
		return hooked.destination(t, name)
	})
	k.takeID(t, "rangefeed.forgotten.forgotten.0", false)
	for _, topic := range []string{name, progress} { // This waits for the markers.
		k.consume(t, topic, func(*kgo.Record) {})
	}
	k.Crash()
	k.LoseMarker(progress, 0)
	for partition := 0; partition < topicPartitions; partition += 2 { // Each of its own has a checkpoint.
		k.LoseMarker(name, partition)
	}
	k.Start()
	expectAnotherHistory(t, late.run(1, late.now(t), k.destination(t, name)), late.resume())
	if k.vouchesForNoHalf(t, name, late.lost) == 0 {
		t.Error("the transaction was not committed, so this test shows nothing")
	}
}

// The paused partition's checkpoint is in the backup. Only its documents show what the restore has lost.
func TestOpenSearchsPartitionStopsAtAnothersLostDocuments(t *testing.T) {
	t.Parallel()
	const name = "late"
	o := startOpenSearch(t)
	late := pauseBeforeCommit(t, o, name, func(gate func(sink.Progress)) sink.Destination { return gatedDestination{o.destination(t, name), gate} })
	lost := o.read(t, name).rows
	must(t, atLeast(len(lost), 1))
	eventually(t, "the invoices commit again", func() error { return late.commit(t.Context(), numbered("late/", 0, 40, 50)) })
	for range 2 { // A restart must not get past it either.
		expectAnotherHistory(t, late.run(1, late.now(t), o.destination(t, name)))
	}
	sameRows(t, o.read(t, name).rows, lost)
	_ = late.resume() // It has reached its end, as it might have just before the restore.
}

// The other partition has taken away the aliases through which the commit would go.
func TestOpenSearchsPartitionsGoOnWithoutALateCommit(t *testing.T) {
	t.Parallel()
	const name = "late"
	o := startOpenSearch(t)
	late := pauseBeforeCommit(t, o, name, func(gate func(sink.Progress)) sink.Destination { return gatedDestination{o.destination(t, name), gate} })
	must(t, atLeast(len(o.read(t, name).rows), 1))
	// With its documents taken away, nothing shows the other partition what this one is about to commit.
	for key := range o.read(t, name).rows {
		must(t, o.call("DELETE", "/late/_doc/"+url.PathEscape(key), nil, nil))
	}
	want := map[string]string{}
	again := numbered("late/", 0, 40, 50)
	eventually(t, "the invoices commit again", func() error { return late.commit(t.Context(), again) })
	for key, value := range again {
		if (client.Partition{Index: 1, Of: 2}).Contains([]byte(key)) {
			want[key] = value
		}
	}
	running := late.startSink(t, o, name, "--partition", "1/2")
	late.waitForAck(t, name+".1", late.now(t), running)
	sameRows(t, o.read(t, name).rows, want)

	must(t, late.resume()) // It has connected again, and reached its end in the new history.
	sameRows(t, o.read(t, name).rows, want)
	var stored struct {
		Source struct{ Rangefeed sink.Progress } `json:"_source"`
	}
	must(t, o.call("GET", "/late-storage/_doc/~progress:late.0", nil, &stored))
	late.expectHeld(t, stored.Source.Rangefeed)
	sameRows(t, late.scan(t, "late/", late.lost), nil)

	now := late.now(t)
	late.startSink(t, o, name, "--partition", "0/2", "--until", now.String()).expectExit(t, 0, "")
	late.waitForAck(t, name+".1", late.now(t), running)
	sameRows(t, o.read(t, name).rows, again)
}

// A request that already waits inside OpenSearch has passed its alias. Here the alias is put back for it instead.
func TestOpenSearchsPartitionsAllStopAfterALateCommit(t *testing.T) {
	t.Parallel()
	const name = "late"
	o := startOpenSearch(t)
	late := pauseBeforeCommit(t, o, name, func(gate func(sink.Progress)) sink.Destination { return gatedDestination{o.destination(t, name), gate} })
	must(t, atLeast(len(o.read(t, name).rows), 1))
	// With its documents taken away, nothing shows the other partition what this one is about to commit.
	for key := range o.read(t, name).rows {
		must(t, o.call("DELETE", "/late/_doc/"+url.PathEscape(key), nil, nil))
	}
	want := map[string]string{}
	again := numbered("late/", 0, 40, 50)
	eventually(t, "the invoices commit again", func() error { return late.commit(t.Context(), again) })
	for key, value := range again {
		if (client.Partition{Index: 1, Of: 2}).Contains([]byte(key)) {
			want[key] = value
		}
	}
	var indexes map[string]struct{ Aliases map[string]any }
	must(t, o.call("GET", "/late-storage/_alias/late-storage-late.0-*", nil, &indexes))
	running := late.startSink(t, o, name, "--partition", "1/2")
	late.waitForAck(t, name+".1", late.now(t), running)
	sameRows(t, o.read(t, name).rows, want)

	for alias := range indexes["late-storage"].Aliases {
		must(t, o.call("PUT", "/late-storage/_alias/"+alias, nil, nil))
	}
	_ = late.resume() // It has reached its end, as it might have just before the restore.
	running.expectExit(t, 4, "the position of partition 0")
	for _, partition := range []string{"0/2", "1/2"} {
		late.startSink(t, o, name, "--partition", partition).expectExit(t, 4, "another history")
	}
	sameRows(t, o.read(t, name).rows, want) // The late commit has changed no document.

	var stored struct {
		Source struct{ Rangefeed sink.Progress } `json:"_source"`
	}
	must(t, o.call("GET", "/late-storage/_doc/~progress:late.0", nil, &stored))
	if p := stored.Source.Rangefeed; p.Checkpoint != late.lost {
		t.Errorf("partition 0 is at %s, and its late commit at %s", p.Checkpoint, late.lost)
	}
	// Each document is at least as new as both checkpoints, since the cluster had none of these keys by the lower one.
	sameRows(t, late.scan(t, "late/", late.lost), nil)
}

// expectHeld fails unless the restored cluster holds a position of partition 0.
func (late lateCommit) expectHeld(t *testing.T, p sink.Progress) {
	t.Helper()
	keys := client.Keys{Prefix: []byte("late/"), Partition: client.Partition{Of: 2}}
	r, err := late.feed.Read(t.Context(), client.Options{From: &p.Checkpoint, History: p.History, Until: &p.Checkpoint, Keys: keys})
	if err != nil {
		t.Fatalf("partition 0 has stored a position that the restore lost, after partition 1 had read the new history: %v", err)
	}
	r.Close()
}
