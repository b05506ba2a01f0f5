package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	orphansPerSecond = 50 // And as many commits that abandon their secondaries.
	wideRanges       = 1000
	slowRoundTrip    = 300 * time.Millisecond

	splitsPerMinute = 5000
	splitsPerMerge  = 10
	splitsPerMove   = 50
	maxAdminCalls   = 256 // In flight. A split that finds no room is counted as skipped.
)

// A meddler writes beside the traffic, on keys that the traffic never touches.
// Its commits are checked like all others, but are in no latency or rate.
type meddler struct {
	*writer
	serial atomic.Int64
}

// meddle runs f, and then waits for its transactions however long ago ctx's deadline has passed.
func (s *Session) meddle(ctx context.Context, f func(*meddler)) error {
	return s.meddleBy(ctx, Writing{}, f)
}

func (s *Session) meddleBy(ctx context.Context, how Writing, f func(*meddler)) error {
	opening, cancel := s.untilGivingUp(ctx)
	defer cancel()
	w, err := s.newWriter(opening, -1, how)
	if err != nil {
		return err
	}
	f(&meddler{writer: w})
	w.finish(ctx)
	return nil
}

// beside returns puts of new keys, each right after one of the given ones.
func (m *meddler) beside(keys ...[]byte) []lean.Write {
	writes := make([]lean.Write, len(keys))
	for i, key := range keys {
		writes[i] = lean.Write{Key: fmt.Appendf(key, "~%x.%d", time.Now().UnixNano(), m.serial.Add(1)), Value: []byte(`{"status":"meddled"}`)}
	}
	return writes
}

func (m *meddler) anywhere() []lean.Write {
	return m.beside(randomKey(workload.Bids), randomKey(workload.Loads), randomKey(workload.Tracks))
}

func randomKey(table string) []byte { return workload.Key(table, rand.Uint64()) }

// submit starts t. The channel gets its result.
func (m *meddler) submit(t *lean.Txn) <-chan lean.Result {
	done := make(chan lean.Result, 1)
	m.start(t, func(r lean.Result) { done <- r })
	return done
}

// start starts t, and later gives its result to then. No two such calls overlap.
func (m *meddler) start(t *lean.Txn, then func(lean.Result)) {
	m.mu.Lock()
	m.trackLocked(t, then)
	m.mu.Unlock()
	m.db.Submit(t)
}

// noteFate records how a transaction that is over ended.
func (s *Session) noteFate(name string, done <-chan lean.Result) {
	select {
	case r := <-done:
		s.note(name+": committed at the first try", truth(r.Outcome == lean.Committed && r.Retries == 0))
		s.note(name+": commits turned back for a later timestamp", float64(r.Pushed))
	default: // The writer has recorded that it never ended.
	}
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// Locks makes every kind of stuck lock until ctx's deadline: a live transaction
// that holds its locks throughout, another over a thousand ranges for half as
// long, orphans, and commits that abandon their secondaries.
func (s *Session) Locks(ctx context.Context) error {
	deadline, _ := ctx.Deadline()
	var long, wide <-chan lean.Result
	err := s.meddle(ctx, func(m *meddler) {
		long = m.submit(&lean.Txn{Writes: m.anywhere(), Hold: time.Until(deadline)})
		wide = m.submit(&lean.Txn{Writes: m.beside(workload.Boundaries(wideRanges + 1)...), Hold: time.Until(deadline) / 2})
		every(ctx, time.Second/orphansPerSecond, func(int) {
			m.submit(&lean.Txn{Writes: m.anywhere(), Intent: lean.AbandonLocks})
			m.submit(&lean.Txn{Writes: m.anywhere(), Intent: lean.AbandonSecondaries})
		})
	})
	s.noteFate("the long transaction", long)
	s.noteFate("the transaction over 1,000 ranges", wide)
	return err
}

// slowClient starts a transaction a second from far away.
func (s *Session) slowClient(ctx context.Context) error {
	var started []<-chan lean.Result
	err := s.meddle(ctx, func(m *meddler) {
		every(ctx, time.Second, func(int) {
			started = append(started, m.submit(&lean.Txn{Writes: m.anywhere(), RoundTrip: slowRoundTrip}))
		})
	})
	var committed, pushes float64
	for _, done := range started {
		if len(done) > 0 {
			r := <-done
			committed, pushes = committed+truth(r.Outcome == lean.Committed && r.Retries == 0), max(pushes, float64(r.Pushed))
		}
	}
	s.note("slow client: transactions", float64(len(started)))
	s.note("slow client: committed at the first try", committed)
	s.note("slow client: most times that one commit was turned back", pushes)
	return err
}

// Storm splits ranges at a fixed rate until ctx ends, with merges and moves among the splits.
func (s *Session) Storm(ctx context.Context) error { return s.storm(ctx, "storm", true) }

func (s *Session) storm(ctx context.Context, name string, mixed bool) error {
	var (
		wg                             sync.WaitGroup
		slots                          = make(chan struct{}, maxAdminCalls)
		splits, merges, moves, refused atomic.Int64
	)
	count := func(done *atomic.Int64, err error) {
		if err == nil {
			done.Add(1)
		} else if ctx.Err() == nil {
			refused.Add(1)
		}
	}
	tables := []string{workload.Bids, workload.Loads, workload.Loads, workload.Tracks, workload.Tracks}
	every(ctx, time.Minute/splitsPerMinute, func(i int) {
		select {
		case slots <- struct{}{}:
		default:
			refused.Add(1)
			return
		}
		wg.Go(func() {
			defer func() { <-slots }()
			table, id := tables[i%len(tables)], rand.Uint64()|1
			key := workload.Key(table, id)
			count(&splits, s.admin.Split(ctx, key))
			switch {
			case mixed && i%splitsPerMove == 0:
				_, err := s.admin.Move(ctx, key, 0, 0)
				count(&moves, err)
			case mixed && i%splitsPerMerge == 1:
				_, err := s.admin.Merge(ctx, workload.Key(table, id-1))
				count(&merges, err)
			}
		})
	})
	wg.Wait()
	s.note(name+": splits", float64(splits.Load()))
	if mixed {
		s.note(name+": merges", float64(merges.Load()))
		s.note(name+": moves", float64(moves.Load()))
	}
	s.note(name+": operations refused or skipped", float64(refused.Load()))
	return nil
}

// every calls f on a fixed schedule until ctx ends, making up for calls that come late.
// It makes the first call in any case, so that a stall cannot make a scenario leave out a deed.
func every(ctx context.Context, interval time.Duration, f func(i int)) {
	began := time.Now()
	for i := 0; i == 0 || sleep.For(ctx, time.Until(began.Add(time.Duration(i)*interval))); i++ {
		f(i)
	}
}
