//go:build integration

package integration

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// afterLoad calls a function once the commit that ends a load has succeeded. Its result is the commit's.
type afterLoad struct {
	sink.Destination
	ended    func() error
	reopened func(sink.Appender, sink.Progress)
}

type afterLoadWriter struct {
	sink.Writer
	sink.Appender
	ended   func() error
	loading bool
}

func (d afterLoad) Open(ctx context.Context, s sink.Session) (sink.Writer, sink.Progress, error) {
	w, p, err := d.Destination.Open(ctx, s)
	if err != nil {
		return nil, p, err
	}
	if s.Returning {
		d.reopened(w.(sink.Appender), p)
	}
	return &afterLoadWriter{Writer: w, Appender: w.(sink.Appender), ended: d.ended}, p, nil
}

func (w *afterLoadWriter) Commit(ctx context.Context, p sink.Progress) error {
	err := w.Writer.Commit(ctx, p)
	if err == nil && w.loading && !p.Loading {
		err = w.ended()
	}
	w.loading = p.Loading
	return err
}

// takeBackACommit has the broker lose the markers of a resend's commit and the decision for it, but none of its records. It then aborts that
// transaction, which readers have had. A load leaves the checkpoint where it is, so no acknowledgement shows this.
// The sink's commit ends with answer. It returns how that sink has ended, and checks that the next one is refused until its advice is followed.
func takeBackACommit(t *testing.T, answer error) error {
	const name = "taken"
	k, l := startKafka(t, false), startLab(t)
	run := func() *process {
		return l.startSink(t, k, name, "--topic-partitions=1", "--until", l.now(t).String())
	}
	must(t, l.commit(t.Context(), map[string]string{name + "/1": "due"}))
	run().expectExit(t, 0, "")
	run().expectExit(t, 0, "")

	committed, restarted, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	d := afterLoad{k.destination(t, name), func() error {
		close(committed)
		<-restarted
		return answer
	}, func(log sink.Appender, p sink.Progress) {
		// The report at an exit is given up soon, so the sink is held here until a regular one has arrived.
		length, _, err := log.Length(t.Context())
		question := client.SinkReport{Name: name, State: client.SinkStarting, Destination: p.Destination, Length: new(2 * length)}
		for deadline := time.Now().Add(patience); err == nil && p.Loading && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			err = l.feed.ReportSink(t.Context(), question)
		}
	}}
	cfg := sink.Config{
		Name: name, Kind: "kafka", Keys: client.Keys{Prefix: []byte(name + "/")}, Resend: []string{name}, Until: new(l.now(t)), Interval: time.Hour, Log: slog.New(slog.DiscardHandler),
	}
	go func() { ended <- sink.Run(t.Context(), l.feed, d, cfg) }()
	select {
	case <-committed:
	case err := <-ended:
		t.Fatalf("the sink has ended before its resend: %v", err)
	}
	k.Crash()
	k.LoseMarker(name, 0)
	k.LoseMarker(name+".progress."+name+".0", 0)
	k.LoseDecision()
	k.Start()
	close(restarted)
	err := <-ended

	run().expectExit(t, 1, "rangefeed consumer delete "+name)
	must(t, l.feed.DeleteConsumer(t.Context(), name))
	run().expectExit(t, 0, "")
	return err
}

func TestKafkaSinkStopsIfTheBrokerTakesBackItsLastCommit(t *testing.T) {
	t.Parallel()
	if err := takeBackACommit(t, nil); err == nil || !strings.Contains(err.Error(), "has lost records") {
		t.Errorf("the running sink has ended with %v", err)
	}
}

func TestKafkaSinkRemembersASuccessThoughItsCommitThenFails(t *testing.T) {
	t.Parallel()
	if err := takeBackACommit(t, errors.New("the broker has gone before it showed the markers")); err == nil || !strings.Contains(err.Error(), "has lost records") {
		t.Errorf("the running sink has ended with %v", err)
	}
}
