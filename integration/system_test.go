//go:build integration

package integration

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// patience is how long a test waits for what must happen, on a slow machine.
const patience = 3 * time.Minute

// A system is a running destination. A name picks a table, index, location or topic in it.
type system interface {
	Crash()
	Start()
	// flags is the command line after "rangefeed sink".
	flags(name string) []string
	// destination is what those flags make.
	destination(t testing.TB, name string) sink.Destination
	// read uses the system as its own users would, and none of the sink's code.
	read(t testing.TB, name string) contents
	// unfit returns a value that the system refuses, or nil if it takes them all.
	unfit() []byte
	// deadLetters returns the keys of those that partition 0 of a sink keeps beside a table.
	deadLetters(t testing.TB, name, table string) []string
}

type contents struct {
	rows map[string]string
	// log sums the changes, in a system that keeps each of them.
	log *client.Sum
}

// systems has each kind of destination. An entry here is all that it takes to run TestContract and TestDestination against a new one.
var systems = map[string]func(testing.TB) system{
	"postgres":       func(t testing.TB) system { return startPostgres(t) },
	"opensearch":     func(t testing.TB) system { return startOpenSearch(t) },
	"parquet":        func(t testing.TB) system { return startDirectory(t) },
	"parquet-s3":     func(t testing.TB) system { return startS3(t) },
	"iceberg":        func(t testing.TB) system { return startIceberg(t) },
	"webhook":        func(t testing.TB) system { return startWebhook(t) },
	"kafka":          func(t testing.TB) system { return startKafka(t, false) },
	"kafka-debezium": func(t testing.TB) system { return startKafka(t, true) },
}

// A replay builds contents from a log, and fails on a repeated or reordered change.
type replay struct {
	contents
	latest map[string]client.Timestamp
	// A row may repeat its key's current value once for each time that its table was sent again.
	resends int
	repeats map[string]int
}

func newReplay() *replay {
	return &replay{contents: contents{map[string]string{}, &client.Sum{}}, latest: map[string]client.Timestamp{}, repeats: map[string]int{}}
}

func (r *replay) add(t testing.TB, c client.Change) {
	key := string(c.Key)
	if value, present := r.rows[key]; r.repeats[key] < r.resends && c.Row && present && value == string(c.Value) {
		r.repeats[key]++
		r.latest[key] = max(r.latest[key], c.TS) // A row in the feed's own format has no timestamp.
		return
	}
	if latest, seen := r.latest[key]; seen && (c.Row || c.TS <= latest) {
		t.Fatalf("key %q at %s (a row: %t) follows its version at %s", key, c.TS, c.Row, latest)
	}
	if r.latest[key] = c.TS; c.Delete {
		delete(r.rows, key)
	} else {
		r.rows[key] = string(c.Value)
	}
	if !c.Row {
		*r.log = r.log.Plus(c.Sum())
	}
}

func sameRows(t testing.TB, got, want map[string]string) {
	t.Helper()
	for key, value := range want {
		if found, ok := got[key]; !ok || found != value {
			t.Fatalf("key %.80q is %.80q (present: %t), want %.80q; %d keys, want %d", key, found, ok, value, len(got), len(want))
		}
	}
	for key, value := range got {
		if _, ok := want[key]; !ok {
			t.Fatalf("key %.80q is %.80q, but should be absent", key, value)
		}
	}
}

// A hand drives a destination directly, one step at a time.
type hand struct {
	sink.Writer
	t        testing.TB
	progress sink.Progress
	setAside bool // Whether to go on past a refused change.
}

// takeOver opens a destination as a newly started sink would.
func takeOver(t testing.TB, d sink.Destination, owner string) *hand {
	t.Helper()
	h := &hand{t: t}
	session := sink.Session{
		Name: "byhand", Partition: client.Partition{Of: 1},
		Admit: func(sink.Progress) error { return nil }, CheckSibling: func(uint32, sink.Progress) error { return nil }, Schema: d.Needs().Schema,
		Refuse: func(c client.Change, reason error) error {
			if h.setAside {
				return nil
			}
			return &sink.RefusedError{Key: c.Key, Reason: reason}
		},
	}
	eventually(t, "the destination opens", func() (err error) {
		h.Writer, h.progress, err = d.Open(t.Context(), session)
		return err
	})
	t.Cleanup(h.Close)
	if h.progress.Version == 0 {
		h.progress.Schema, h.progress.Since = session.Schema, map[string]client.Timestamp{}
		for table := range session.Schema.Tables {
			h.progress.Since[table] = 0
		}
	}
	h.progress.Version, h.progress.Owner = sink.ProgressVersion, owner
	must(t, h.Commit(t.Context(), h.progress))
	if poster, ok := h.Writer.(sink.Poster); ok {
		must(t, poster.Release(t.Context()))
	}
	return h
}

// apply writes changes and commits them under a checkpoint.
func (h *hand) apply(checkpoint client.Timestamp, changes ...client.Change) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), patience)
	defer cancel()
	if err := h.Write(ctx, changes); err != nil {
		return err
	}
	h.progress.Checkpoint = checkpoint
	return h.Commit(ctx, h.progress)
}

func put(ts client.Timestamp, key, value string) client.Change {
	return client.Change{TS: ts, Key: []byte(key), Value: []byte(value)}
}

func del(ts client.Timestamp, key string) client.Change {
	return client.Change{TS: ts, Key: []byte(key), Delete: true}
}

func eventually(t testing.TB, what string, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waiting until %s: %v", what, err)
		}
	}
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// letterKeys reads the dead letters in a sink's progress.
func letterKeys(t testing.TB, progress []byte) (keys []string) {
	var stored struct {
		Letters []struct{ Key string } `json:"dead_letters"`
	}
	must(t, json.Unmarshal(progress, &stored))
	for _, l := range stored.Letters {
		keys = append(keys, l.Key)
	}
	return keys
}

// expectStatus waits until a line of `rangefeed status` matches.
func (l *lab) expectStatus(t testing.TB, pattern string) {
	t.Helper()
	eventually(t, "status shows "+pattern, func() error {
		p := l.rangefeed(t, "status", "--all", "--control", l.ControlAddrs()[0])
		<-p.exited
		if !regexp.MustCompile(pattern).MatchString(p.output()) {
			return errors.New(p.output())
		}
		return nil
	})
}

// either returns the bytes of a JSON member that has a twin in base64.
func either(text *string, binary []byte) []byte {
	if text != nil {
		return []byte(*text)
	}
	return binary
}
