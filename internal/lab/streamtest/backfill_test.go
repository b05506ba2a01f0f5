package streamtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/internal/backfill"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/publisher"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func (n *network) backfill(callBytes int) *backfill.Client {
	c := backfill.New(backfill.Config{Directory: n, Dial: dial, CallBytes: callBytes})
	n.t.Cleanup(c.Close)
	return c
}

// answers is what the four reads should give for one window.
type answers struct {
	changes, rows change.Block // In key order.
	sum           change.Sum
	previous      [][]byte // Of changes, pairwise.
}

func (w *world) answers(sh shard, from, until timestamp.TS) (a answers) {
	for _, key := range keys {
		var value []byte
		for _, c := range w.history[key] {
			if c.TS > until || !sh.has(key) {
				break
			}
			if c.TS > from {
				a.changes, a.previous = a.changes.Append(c), append(a.previous, value)
			}
			value = c.Value
		}
		if value != nil {
			a.rows = a.rows.Append(change.Change{TS: until, Key: []byte(key), Value: value})
		}
	}
	for r := range a.changes.Records() {
		a.sum.Add(r)
	}
	return a
}

func (n *network) checkReads(c *backfill.Client, sh shard, from, until timestamp.TS) {
	n.t.Helper()
	selected := backfill.Keys{Set: span.Only(sh.span), Partition: sh.partition}
	var scanned, rows, sorted change.Block
	scanErr := c.Scan(n.ctx, selected, from, until, func(b change.Block) error { scanned = append(scanned, b...); return nil })
	rowsErr := c.Rows(n.ctx, selected, until, func(b change.Block) error { rows = append(rows, b...); return nil })
	sum, sumErr := c.Sum(n.ctx, selected, from, until)
	records := inKeyOrder(scanned)
	for _, r := range records {
		sorted = sorted.AppendRecord(r)
	}
	previous, err := c.Previous(n.ctx, records)
	if err = errors.Join(scanErr, rowsErr, sumErr, err); err != nil {
		n.t.Fatal(err)
	}
	var want answers
	n.do(func() { want = n.answers(sh, from, until) })
	samePrevious := slices.EqualFunc(previous, want.previous, func(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) })
	if !bytes.Equal(sorted, want.changes) || !bytes.Equal(rows, want.rows) || sum != want.sum || !samePrevious {
		n.t.Fatalf("%v in (%d, %d]:\n got %x\nwant %x", sh, from, until, answers{sorted, rows, sum, previous}, want)
	}
	n.checkSweep(c, sh, records, from, until)

	var replaced, wantReplaced, sortedReplaced change.Block
	for i, r := range records {
		wantReplaced = wantReplaced.Append(change.Change{TS: r.TS(), Key: r.Key(), Value: want.previous[i], Delete: want.previous[i] == nil})
	}
	selected.Previous = true
	err = c.Scan(n.ctx, selected, from, until, func(b change.Block) error { replaced = append(replaced, b...); return nil })
	for _, r := range inKeyOrder(replaced) {
		sortedReplaced = sortedReplaced.AppendRecord(r)
	}
	if err != nil || !bytes.Equal(sortedReplaced, wantReplaced) {
		n.t.Fatalf("%v in (%d, %d]: a scan of previous values gave %v and\n     %x\nwant %x", sh, from, until, err, sortedReplaced, wantReplaced)
	}
}

// inKeyOrder is stable, so that a key's versions out of order would show.
func inKeyOrder(b change.Block) []change.Record {
	return slices.SortedStableFunc(b.Records(), func(a, b change.Record) int { return bytes.Compare(a.Key(), b.Key()) })
}

// checkSweep requires that a sweep at until, and the originals of the changes up to there, are together the rows as of from.
func (n *network) checkSweep(c *backfill.Client, sh shard, changes []change.Record, from, until timestamp.TS) {
	n.t.Helper()
	var rows, sorted change.Block
	// It is stopped after every third swath, and resumed with what was left.
	left, stop := span.Only(sh.span), errors.New("stopped")
	for swaths := 0; !left.Empty(); {
		err := c.Sweep(n.ctx, backfill.Keys{Set: left, Partition: sh.partition}, from, until, func(s backfill.Swath) error {
			rows, left = append(rows, slices.Concat(s.Rows...)...), s.Left
			if swaths++; swaths%3 == 0 {
				return stop
			}
			return nil
		})
		if err != nil && !errors.Is(err, stop) {
			n.t.Fatal(err)
		}
	}
	originals, err := c.Originals(n.ctx, changes, from)
	for i, value := range originals {
		if value != nil {
			rows = rows.Append(change.Change{TS: from, Key: changes[i].Key(), Value: value})
		}
	}
	for _, r := range slices.SortedFunc(rows.Records(), change.Compare) {
		sorted = sorted.AppendRecord(r)
	}
	var want change.Block
	if n.do(func() { want = n.answers(sh, from, from).rows }); err != nil || !bytes.Equal(sorted, want) {
		n.t.Fatalf("%v as of %d, read at %d: %v\n got %x\nwant %x", sh, from, until, err, sorted, want)
	}
}

func TestReadsOfHistoryAreExactThroughChurnAStaleDirectoryAndLostAnswers(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 3, publisher.Limits{})
			rng := rand.New(rand.NewPCG(seed, 3))
			n.do(func() {
				for range 300 {
					n.churn(rng)
				}
				// The world changes between any two calls.
				n.onAnswer = func() error {
					if n.churn(rng); rng.IntN(20) == 0 {
						return errors.New("lost")
					}
					return nil
				}
			})
			n.every(func() { n.heal(); n.watermarks() })
			c := n.backfill(1 << (seed + seed/2))
			for _, sh := range shards {
				var from, until timestamp.TS
				n.do(func() {
					// From the horizon exactly, to a moment at which a key is locked.
					n.collect(max(n.horizon, n.now.Add(-200*time.Millisecond)))
					from, until = n.horizon, n.lock("b")
				})
				n.checkReads(c, sh, from, until)
			}
		})
	}
}

func TestReadsOfHistoryCoverMoreRangesThanOneCallDoes(t *testing.T) {
	n := newNetwork(t, 2, publisher.Limits{})
	c := n.backfill(0)
	n.do(func() { n.put("a"); n.put("y"); n.watermarks() })
	n.checkReads(c, shard{}, 0, n.history["y"][0].TS)
	var until timestamp.TS
	n.do(func() {
		var cuts []string
		for i := range 2500 {
			cuts = append(cuts, fmt.Sprintf("k%04d", i))
		}
		n.split(cuts...)
		n.put("k")
		until = n.put("x")
		n.watermarks()
	})
	n.checkReads(c, shard{}, 0, until)             // With the one route that it remembers.
	n.checkReads(n.backfill(0), shard{}, 0, until) // Stale at first, too.
	n.checkReads(n.backfill(0), shard{}, 0, until)
}

func TestReadsOfHistoryLeaveALeaderThatWasDeposedUnawares(t *testing.T) {
	n := newNetwork(t, 2, publisher.Limits{})
	scanner, lister := n.backfill(0), n.backfill(0)
	var until timestamp.TS
	n.do(func() { until = n.put("a"); n.watermarks() })
	n.checkReads(scanner, shard{}, 0, until)
	n.checkReads(lister, shard{}, 0, until)
	n.do(func() {
		n.elect(n.at("a"), n.stores[1])
		until = n.put("b")
		n.watermarks()
	})
	if err := lister.Rows(n.ctx, backfill.Keys{}, until, func(change.Block) error { return nil }); err != nil {
		t.Fatal(err)
	}
	n.checkReads(scanner, shard{}, 0, until)
}

// A feed in key order does not wait for a range, and asks again later. If it took a slow
// store for such a range, each of its lookups would begin with the time that was too short.
func TestALookupThatWillNotWaitForARangeGivesASlowStoreLonger(t *testing.T) {
	const firstTimeout = 250 * time.Millisecond
	n := newNetwork(t, 1, publisher.Limits{})
	c := backfill.New(backfill.Config{Directory: n, Dial: dial, CallTimeout: firstTimeout})
	defer c.Close()
	var want answers
	n.do(func() {
		from := n.put("a")
		until := n.put("a")
		n.watermarks()
		want = n.answers(shard{}, from, until)
		n.onAnswer = func() error { time.Sleep(firstTimeout + firstTimeout/4); return nil }
	})
	impatient := backfill.WithIdle(n.ctx, func(func() error) error { return errors.New("the caller will not wait") })
	got, err := c.Previous(impatient, slices.Collect(want.changes.Records()))
	if err != nil || len(got) != 1 || !bytes.Equal(got[0], want.previous[0]) {
		t.Errorf("got %q and %v, want %q", got, err, want.previous)
	}
}

func TestReadsOfHistoryWaitForALockAndRefuseBelowTheHorizon(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	c := n.backfill(0)
	var first, second, locked timestamp.TS
	n.do(func() {
		first, locked, second = n.put("a"), n.lock("b"), n.put("a")
		n.collect(first)
		n.watermarks()
	})
	none := func(change.Block) error { return nil }
	record := func(ts timestamp.TS) []change.Record {
		return slices.Collect(change.Block(nil).Append(change.Change{TS: ts, Key: []byte("a")}).Records())
	}
	reads := func(ctx context.Context, from, until timestamp.TS) []error {
		_, err := c.Sum(ctx, backfill.Keys{}, from, max(until, from+1))
		return []error{err, c.Scan(ctx, backfill.Keys{}, from, max(until, from+1), none), c.Rows(ctx, backfill.Keys{}, until, none)}
	}

	_, err := c.Previous(n.ctx, record(first))
	for _, err := range append(reads(n.ctx, first-1, first-1), err) {
		if tooOld, ok := errors.AsType[*timestamp.TooOldError](err); !ok || tooOld.Horizon != first {
			t.Errorf("below the horizon: got %v", err)
		}
	}
	var scanned change.Sum
	kept, err := c.Sum(n.ctx, backfill.Keys{Kept: true}, first-1, first)
	err = errors.Join(err, c.Scan(n.ctx, backfill.Keys{Kept: true}, first-1, first, func(b change.Block) error {
		for r := range b.Records() {
			scanned.Add(r)
		}
		return nil
	}))
	if err != nil || kept.Count != 1 || scanned != kept {
		t.Errorf("what is kept below the horizon adds up to %v, and a scan of it to %v: %v", kept, scanned, err)
	}
	// The range is not resolved this far, but the change is there.
	if got, err := c.Previous(n.ctx, record(second)); err != nil || !bytes.Equal(got[0], n.history["a"][0].Value) {
		t.Errorf("the previous value at the horizon is %q, %v", got, err)
	}
	for i := range 3 {
		ctx, cancel := context.WithCancel(n.ctx)
		answers := 0
		n.do(func() {
			n.onAnswer = func() error {
				if answers++; answers == i+3 {
					cancel()
				}
				return nil
			}
		})
		var err error
		switch i {
		case 0:
			_, err = c.Sum(ctx, backfill.Keys{}, first, locked)
		case 1:
			err = c.Scan(ctx, backfill.Keys{}, first, locked, none)
		default:
			err = c.Rows(ctx, backfill.Keys{}, locked, none)
		}
		if cancel(); !errors.Is(err, context.Canceled) {
			t.Errorf("read %d did not wait for the lock: %v", i, err)
		}
	}
}

func TestBlockedReadersOfHistoryHoldNoScanSlot(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	c := n.backfill(1)
	var until timestamp.TS
	n.do(func() {
		for _, key := range keys {
			until = n.put(key)
		}
		n.watermarks()
	})
	const readers = 8
	blocked, ended := make(chan struct{}), make(chan error)
	ctx, release := context.WithCancel(n.ctx)
	for range readers {
		go func() {
			ended <- c.Scan(ctx, backfill.Keys{}, 0, until, func(change.Block) error {
				blocked <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		<-blocked
	}
	n.do(func() { n.split(keys...) })
	n.follow(0, 0).awaitNow()
	n.checkReads(c, shard{}, 0, until)
	release()
	for range readers {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("a blocked reader ended with %v", err)
		}
	}
}

func TestAScanThatStoppedInsideAKeyLosesNothingWhenItsRangeSplits(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	var until timestamp.TS
	n.do(func() {
		n.put("x") // Older than the position that the scan reaches in a.
		n.put("a")
		until = n.put("a")
		n.watermarks()
		answers := 0
		n.onAnswer = func() error {
			if answers++; answers != 2 {
				return nil
			}
			n.split("x")
			n.list()
			return errors.New("lost")
		}
	})
	n.checkReads(n.backfill(1), shard{}, 0, until)
}

func TestAWideScanAsksEveryStoreAtOnceAndGetsValuesLargerThanItsCalls(t *testing.T) {
	const stores, callBytes = 40, 8 << 10
	n := newNetwork(t, stores, publisher.Limits{})
	var until timestamp.TS
	n.do(func() {
		for i, s := range n.stores {
			key := fmt.Sprintf("k%02d", i)
			n.split(key)
			n.elect(n.at(key), s)
			n.write(key, []byte("small"))
			n.write(key+"+", make([]byte, callBytes/4))
			until = n.write(key+"+", make([]byte, 2*callBytes))
		}
		n.watermarks()
		n.list()
	})
	// No store answers until all have been asked.
	var mu sync.Mutex
	asked, all := map[string]bool{}, make(chan struct{})
	gate := func(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		mu.Lock()
		if !asked[cc.Target()] && len(asked) == stores-1 {
			close(all)
		}
		asked[cc.Target()] = true
		mu.Unlock()
		select {
		case <-all:
		case <-n.ctx.Done():
		}
		return invoke(ctx, method, req, reply, cc, opts...)
	}
	c := backfill.New(backfill.Config{Directory: n, CallBytes: callBytes, Dial: func(address string, opts ...grpc.DialOption) (*grpc.ClientConn, error) {
		return dial(address, append(opts, grpc.WithUnaryInterceptor(gate))...)
	}})
	defer c.Close()
	var got change.Sum
	err := c.Scan(n.ctx, backfill.Keys{}, 0, until, func(b change.Block) error {
		for r := range b.Records() {
			got.Add(r)
		}
		return nil
	})
	asked, all = map[string]bool{}, make(chan struct{}) // So must a sum, or an hour's audit would take hours.
	want, sumErr := c.Sum(n.ctx, backfill.Keys{}, 0, until)
	if err != nil || sumErr != nil || got != want || got.Count != 3*stores {
		t.Errorf("got %v (%v), want %v (%v) of %d changes", got, err, want, sumErr, 3*stores)
	}
}

// Otherwise a caller that limits how long it may work at a stretch would begin it again for ever.
func TestAScanGivesWayAfterEachTurnAndGoesOnFromThere(t *testing.T) {
	n := newNetwork(t, 1, publisher.Limits{})
	var until timestamp.TS
	var want answers
	n.do(func() {
		for range 20 {
			for _, key := range keys {
				until = n.put(key)
			}
		}
		n.watermarks()
		want = n.answers(shard{}, 0, until)
	})
	var got change.Sum
	answered, mostInATurn := 0, 0
	ctx := backfill.WithIdle(backfill.WithTurns(n.ctx, time.Nanosecond), func(func() error) error { answered = 0; return nil })
	err := n.backfill(200).Scan(ctx, backfill.Keys{}, 0, until, func(changes change.Block) error {
		answered++
		mostInATurn = max(mostInATurn, answered)
		for r := range changes.Records() {
			got.Add(r)
		}
		return nil
	})
	if err != nil || got != want.sum || mostInATurn > len(n.stores) {
		t.Errorf("got %v and %v, with up to %d answers in a turn, want %v", got, err, mostInATurn, want.sum)
	}
}
