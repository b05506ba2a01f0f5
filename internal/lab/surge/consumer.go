//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
)

// A watcher is the one consumer.
type watcher struct {
	checkpoint atomic.Int64 // In Unix milliseconds.

	mu      sync.Mutex
	stream  *result.Stream // With the zero Plan, it has an arrival for every commit.
	reached result.Mark
	err     error
}

func (w *watcher) read(ctx context.Context, addresses []string) {
	c := must(client.New(client.Config{Addresses: addresses}))
	r := must(c.Read(ctx, client.Options{}))
	for b, err := range r.Batches(ctx) {
		w.mu.Lock()
		if ctx.Err() == nil {
			w.fail(err)
		}
		for c := range b.All() {
			if !bytes.HasSuffix(c.Key, []byte("!")) { // An attacker's keys end so.
				w.fail(w.stream.Change(0, c.TS, c.Key, c.Value, c.Delete))
			}
		}
		if b.Checkpoint != nil {
			w.fail(w.stream.Checkpoint(b.Checkpoint.TS))
			w.reached.TS = b.Checkpoint.TS
			w.checkpoint.Store(b.Checkpoint.TS.Time().UnixMilli())
		}
		w.mu.Unlock()
		b.Release()
	}
}

func (w *watcher) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// checkLocked compares the feed with the records that the writers have left in dir.
func (w *watcher) checkLocked(dir string) (checked string, _ error) {
	var written []*result.Writer
	var inDoubt [][]result.Put
	acked, failed := 0, 0
	for i := range *writers {
		var r record
		saved, err := os.ReadFile(recordPath(dir, i))
		if err == nil {
			err = gob.NewDecoder(bytes.NewReader(saved)).Decode(&r)
		}
		if err != nil {
			return "nothing checked", fmt.Errorf("writer %d left no record: %w", i, err)
		}
		written, acked, failed = append(written, &result.Writer{Ledger: r.Ledger}), acked+r.Acked, failed+r.Failed
		for _, puts := range r.InDoubt {
			inDoubt = append(inDoubt, puts)
		}
	}
	verdict, err := result.Check(written, inDoubt, &result.Consumer{Name: "watcher", Ledger: w.stream.Ledger, Checkpoints: []result.Mark{w.reached}})
	if len(verdict.Behind) > 0 {
		err = errors.New("no checkpoint covered the last acknowledged commits")
	}
	return fmt.Sprintf("%d acknowledged and %d failed tries checked", acked, failed), errors.Join(w.err, err)
}
