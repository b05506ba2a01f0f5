//go:build integration

package integration

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/rangefeed/rangefeed/internal/sink"
)

// These are stories of TestOpenSearch, with the whole program and fields that a template declares.

// caughtUp returns a running sink's progress once that has passed the present.
func (o openSearchSystem) caughtUp(t *testing.T, l *lab, name string) (p sink.Progress) {
	goal := l.now(t)
	eventually(t, "the sink passes the present", func() error {
		var stored struct{ Rangefeed sink.Progress }
		err := o.call("GET", "/"+name+"-storage/_source/~progress:"+name+".0", nil, &stored)
		if p = stored.Rangefeed; err == nil && (p.Loading || p.Checkpoint < goal) {
			err = fmt.Errorf("it is at %s", p.Checkpoint)
		}
		return err
	})
	return p
}

func restoredCopy(t *testing.T, o openSearchSystem) {
	l := startLab(t)
	o.declare(t, "copied", `"origin":{"type":"text"}`)
	must(t, l.commit(t.Context(), map[string]string{"copied/1": `{"origin":"Fresno"}`}))
	running := l.startSink(t, o, "copied", "--dead-letter")
	o.caughtUp(t, l, "copied")
	must(t, o.call("PUT", "/_snapshot/copies", []byte(`{"type":"fs","settings":{"location":"copies"}}`), nil),
		o.call("PUT", "/_snapshot/copies/one?wait_for_completion=true", []byte(`{"indices":"copied-storage"}`), nil),
		o.call("POST", "/_snapshot/copies/one/_restore?wait_for_completion=true", []byte(`{"rename_pattern":"copied-storage","rename_replacement":"yesterday"}`), nil))
	must(t, l.commit(t.Context(), map[string]string{"copied/1": "", "copied/2": `{"origin":"Reno"}`}))
	eventually(t, "the sink meets the copy", func() error { return atLeast(strings.Count(running.output(), "alias of the index yesterday"), 1) })
	must(t, o.call("DELETE", "/yesterday", nil, nil))
	if letters := o.caughtUp(t, l, "copied").Letters; len(letters) > 0 {
		t.Errorf("the sink has the dead letters %v", letters)
	}
	o.expectCounts(t, "copied", map[string]int{"value.origin:Fresno": 0, "value.origin:Reno": 1})
}

func resendOverReplaced(t *testing.T, o openSearchSystem) {
	l, rows := startLab(t), map[string]string{}
	o.declare(t, "overwritten", `"origin":{"type":"text"}`)
	for i := range 20 {
		rows[fmt.Sprint("overwritten/", i)] = `{"origin":"Fresno"}`
	}
	must(t, l.commit(t.Context(), rows))
	l.startSink(t, o, "overwritten", "--until", l.now(t).String()).expectExit(t, 0, "")
	for i := range 10 {
		must(t, o.call("PUT", "/overwritten/_doc/overwritten%2F"+fmt.Sprint(i), []byte(`{"value":{"origin":"Reno"}}`), nil))
	}
	l.startSink(t, o, "overwritten", "--until", l.now(t).String(), "--resend", "overwritten").expectExit(t, 0, "")
	o.expectCounts(t, "overwritten", map[string]int{"value.origin:Fresno": 20})
}

func quickCorrections(t *testing.T, o openSearchSystem) {
	const writers, keys = 8, 40
	l := startLab(t)
	o.declare(t, "corrected", `"weight":{"type":"long"}`)
	l.startSink(t, o, "corrected", "--dead-letter")
	o.caughtUp(t, l, "corrected")
	var writing sync.WaitGroup
	for writer := range writers {
		writing.Go(func() {
			for i := range 2 * keys {
				value := []string{`{"weight":"heavy"}`, `{"weight":2}`}[i%2]
				if err := l.commit(t.Context(), map[string]string{fmt.Sprint("corrected/", writer, "-", i/2): value}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writing.Wait()
	if letters := o.caughtUp(t, l, "corrected").Letters; len(letters) > 0 {
		t.Errorf("%d corrected keys are still dead letters, such as %v", len(letters), letters[0])
	}
	o.expectCounts(t, "corrected", map[string]int{"value.weight:2": writers * keys})
}

func firstWholeNumber(t *testing.T, o openSearchSystem) {
	o.declare(t, "priced", `"price":{"type":"double"}`)
	for _, name := range []string{"priced", "unpriced"} {
		must(t, takeOver(t, o.destination(t, name), "only").apply(10, put(10, "a", `{"price":12}`), put(10, "b", `{"price":12.75}`), put(10, "c", `{"price":0.5}`)))
	}
	o.expectUntyped(t, "unpriced", "value.price")
	o.expectCounts(t, "priced", map[string]int{"value.price:>12": 1, "value.price:>0": 3, "value.price:12": 1})
}
