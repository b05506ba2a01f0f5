package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
)

const (
	maxEntries = 10_000 // Of each list in a request.
	maxIDBytes = 256
	// conditionsPerRead bounds the values that are held at once, which may have 4 MiB each.
	conditionsPerRead = 16
	// markerPrefix begins the keys that stand for ids. They are only locked, and never get a value.
	markerPrefix = "\xff\xffrangefeed/txn/"
	// A request with an id also locks its marker with one of these suffixes, which tells its outcome.
	writtenSuffix, failedSuffix = "/written", "/failed"
)

var errAnswered = errors.New("a transaction with this id has committed")

// A txn is one request to POST /v1/txn.
type txn struct {
	marker     []byte // The key that stands for its id, or nil.
	nameless   []byte // What that is in a cluster without certificates, or nil if this is one.
	conditions []condition
	writes     []kv.Write
}

type condition struct {
	key, value []byte
	absent     bool
}

// parseTxn reads a request. Each certificate's name has ids of its own.
func parseTxn(p *httpapi.Params, caller string) (t txn, err error) {
	if id, given := p.String("id"); given {
		if id == "" || len(id) > maxIDBytes {
			p.Fail(`"id" must have 1 to %d bytes`, maxIDBytes)
		}
		if t.marker = markerOf(caller, id); caller != "" {
			t.nameless = markerOf("", id)
		}
	}
	p.Objects("if", maxEntries, func(entry *httpapi.Params) {
		c := condition{key: keyOf(entry), absent: entry.Bool("absent")}
		var hasValue bool
		if c.value, hasValue = entry.Bytes("value"); hasValue == c.absent {
			entry.Fail(`give either "value" or "absent": true`)
		}
		t.conditions = append(t.conditions, c)
	})
	written := map[string]bool{}
	add := func(entry *httpapi.Params, w kv.Write) {
		if w.Key = keyOf(entry); written[string(w.Key)] {
			entry.Fail("the key %q is written more than once", w.Key)
		}
		written[string(w.Key)], t.writes = true, append(t.writes, w)
	}
	p.Objects("put", maxEntries, func(entry *httpapi.Params) {
		entry.Require("value")
		value, _ := entry.Bytes("value")
		if len(value) > change.MaxValueBytes {
			entry.Fail("the value has %d bytes, and values may have at most %d", len(value), change.MaxValueBytes)
		}
		add(entry, kv.Write{Value: value})
	})
	p.Objects("delete", maxEntries, func(entry *httpapi.Params) { add(entry, kv.Write{Delete: true}) })
	if len(t.writes) == 0 {
		p.Fail(`give at least one "put" or "delete"`)
	}
	return t, p.Err()
}

func markerOf(caller, id string) []byte {
	return fmt.Appendf(nil, "%s%x", markerPrefix, sha256.Sum256(fmt.Appendf(nil, "%q%q", caller, id)))
}

// adoptNameless makes the request a repeat if its id has committed without a certificate, as before a switchover that turned TLS on.
// Nobody can commit such an id in this cluster, so the answer cannot change before the request runs.
func (t *txn) adoptNameless(ctx context.Context, db *kv.DB) error {
	probe, err := db.Begin(ctx) // It is never committed.
	if err != nil {
		return err
	}
	first, _, err := withDoubt(probe.Once(ctx, t.nameless))
	if first != 0 {
		t.marker = t.nameless
	}
	return err
}

func keyOf(p *httpapi.Params) []byte {
	p.Require("key")
	key, _ := p.Bytes("key")
	if len(key) == 0 || len(key) > change.MaxKeyBytes {
		p.Fail("the key has %d bytes, and keys must have 1 to %d", len(key), change.MaxKeyBytes)
	}
	return key
}

// keys returns a key of each range that the request needs.
func (t txn) keys() (keys [][]byte) {
	if t.marker != nil {
		keys = append(keys, t.marker)
	}
	for _, c := range t.conditions {
		keys = append(keys, c.key)
	}
	for _, w := range t.writes {
		keys = append(keys, w.Key)
	}
	return keys
}

func conditionFailed(format string, args ...any) error {
	return httpapi.Errorf(http.StatusConflict, "condition_failed", format+", so nothing was written", args...)
}

// run returns the commit timestamp, which is that of the first request if this one repeats its id.
func (t txn) run(ctx context.Context, db *kv.DB, history *backfill.Client) (kv.Timestamp, error) {
	if t.marker == nil && len(t.conditions) == 0 {
		return db.Write(ctx, t.writes...)
	}
	var first kv.Timestamp
	var doubt *kv.ForgottenError
	var failure error
	ts, err := db.Update(ctx, func(tx *kv.Txn) (err error) {
		if t.marker != nil {
			first, doubt, err = withDoubt(tx.OnceFor(ctx, t.marker, t.content()))
			if reused, ok := errors.AsType[*kv.ReusedError](err); ok {
				return httpapi.Errorf(http.StatusUnprocessableEntity, "refused",
					"this id was used at %d for another request, with other conditions or writes, so nothing was written; give each request its own id", reused.Commit)
			} else if err != nil {
				return err
			} else if first != 0 {
				return t.firstAnswer(ctx, tx, history, first)
			} else if doubt != nil {
				if err := cmp.Or(t.dispel(ctx, history, doubt), tx.AssumeNew(t.marker)); err != nil {
					return err
				}
			}
		}
		switch failure, err = t.check(ctx, tx); {
		case err != nil:
			return err
		case failure == nil:
			return t.stage(tx)
		case t.marker != nil: // It commits all the same, with no writes, so that a repeat gets the same answer.
			return tx.Lock(t.outcomeMarker(failedSuffix))
		}
		return nil
	})
	switch {
	case errors.Is(err, errAnswered):
		return first, t.dispel(ctx, history, doubt)
	case err != nil:
		return 0, err
	}
	return ts, failure
}

func (t txn) outcomeMarker(suffix string) []byte { return slices.Concat(t.marker, []byte(suffix)) }

// content describes the conditions and writes, alike for any order and spelling.
func (t txn) content() []byte {
	var entries []string
	for _, c := range t.conditions {
		entries = append(entries, fmt.Sprintf("if %x %x %t", sha256.Sum256(c.key), sha256.Sum256(c.value), c.absent))
	}
	for _, w := range t.writes {
		entries = append(entries, fmt.Sprintf("write %x %x %t", sha256.Sum256(w.Key), sha256.Sum256(w.Value), w.Delete))
	}
	slices.Sort(entries)
	return []byte(strings.Join(entries, "\n"))
}

// firstAnswer finds the outcome of the request that committed this id's marker. One
// marker's absence proves nothing, since the horizon may pass that commit at any moment.
func (t txn) firstAnswer(ctx context.Context, tx *kv.Txn, history *backfill.Client, first kv.Timestamp) error {
	if ts, _, err := withDoubt(tx.Once(ctx, t.outcomeMarker(writtenSuffix))); err != nil || ts == first {
		return cmp.Or(err, errAnswered)
	}
	if ts, _, err := withDoubt(tx.Once(ctx, t.outcomeMarker(failedSuffix))); err != nil || ts == first {
		if err == nil {
			err = t.checkNotAppliedSince(ctx, tx, history, first)
		}
		return cmp.Or(err, conditionFailed("a condition did not hold when this id was first sent"))
	}
	return httpapi.Unavailable("this id was used before, and the horizon has just passed its outcome; if you send it again, it counts as new")
}

// check returns the answer for the first condition that does not hold, or nil.
func (t txn) check(ctx context.Context, tx *kv.Txn) (failure, err error) {
	for some := range slices.Chunk(t.conditions, conditionsPerRead) {
		var keys [][]byte
		for _, c := range some {
			keys = append(keys, c.key)
		}
		values, err := tx.BatchGet(ctx, keys...)
		if err != nil {
			return nil, err
		}
		for _, c := range some {
			switch value, found := values[string(c.key)]; {
			case found && c.absent:
				return conditionFailed("the key %q has a value", c.key), nil
			case !found && !c.absent:
				return conditionFailed("the key %q has no value", c.key), nil
			case !bytes.Equal(value, c.value):
				return conditionFailed("the key %q has another value", c.key), nil
			}
		}
	}
	return nil, nil
}

// stage locks the keys of the conditions too, so that those still hold at the commit timestamp.
func (t txn) stage(tx *kv.Txn) (err error) {
	if t.marker != nil {
		err = tx.Lock(t.outcomeMarker(writtenSuffix))
	}
	for _, w := range t.writes {
		err = errors.Join(err, tx.Overwrite(w))
	}
	for _, c := range t.conditions {
		err = errors.Join(err, tx.Lock(c.key))
	}
	return err
}
