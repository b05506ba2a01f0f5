package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

const (
	oneWriter, openLoop, blindWrites, manyWriters = "one-writer", "open-loop", "blind-writes", "many-writers"

	factHotCommits = ": commits a second on the hot key"
	factHotTries   = ": transactions begun a second on the hot key"
	factHotWon     = ": transactions begun on the hot key that committed, however late"
)

var hotKey = []act{
	{result.WarmUp, warmUpSeconds, (*stage).connectStock},
	before,
	{oneWriter, mainWindow, func(st *stage, ctx context.Context) error { return st.loopOnHotKey(ctx, oneWriter, 1) }},
	{openLoop, mainWindow, func(st *stage, ctx context.Context) error {
		return st.offerToHotKey(ctx, openLoop, Writing{Stock: true})
	}},
	{blindWrites, mainWindow, func(st *stage, ctx context.Context) error {
		return st.offerToHotKey(ctx, blindWrites, Writing{Commit: sequence.Sequenced})
	}},
	{manyWriters, mainWindow, func(st *stage, ctx context.Context) error {
		return st.loopOnHotKey(ctx, manyWriters, st.cfg.HotWriters)
	}},
	{after.window, 15, nothing},
}

func (st *stage) connectStock(context.Context) error {
	_, err := st.stockClient()
	return err
}

func theHotKey() []byte { return append(workload.Spread(workload.Loads, 2)[1], "~hot"...) }

func namesHotKey(s client.StoreStatus) bool {
	return s.HotKey != nil && bytes.Equal(s.HotKey.Key, theHotKey())
}

// writeHotKey starts a transaction on the hot key and two new ones, and closes the
// channel when it has ended. The hot key is in the middle of the keyspace, so that
// it is the primary of a quarter of them and a secondary of the rest.
func (st *stage) writeHotKey(m *meddler, window string) <-chan struct{} {
	tables := []string{workload.Bids, workload.Tracks}
	writes := m.beside(randomKey(tables[rand.IntN(2)]), randomKey(tables[rand.IntN(2)]))
	hot := lean.Write{Key: theHotKey(), Value: fmt.Appendf(nil, `{"last":%q}`, writes[0].Key)}
	ended := make(chan struct{})
	m.start(&lean.Txn{Writes: append(writes, hot), Once: true}, func(r lean.Result) {
		defer close(ended)
		if r.Outcome == lean.Committed {
			st.note(window+factHotWon, 1)
			st.mu.Lock()
			defer st.mu.Unlock()
			st.hotCommits[int(st.now()/result.Second)]++
		}
	})
	return ended
}

// offerToHotKey begins transactions on a fixed schedule. Each has only the client's own retries.
func (st *stage) offerToHotKey(ctx context.Context, window string, how Writing) error {
	return st.meddleBy(ctx, how, func(m *meddler) {
		begun := 0
		every(ctx, time.Second/time.Duration(st.cfg.HotRate), func(int) {
			st.writeHotKey(m, window)
			begun++
		})
		st.note(window+factHotTries, float64(begun)/float64(st.cfg.Seconds))
	})
}

// loopOnHotKey has each writer begin a transaction as soon as its last has committed or failed.
func (st *stage) loopOnHotKey(ctx context.Context, window string, writers int) error {
	return st.meddleBy(ctx, Writing{Stock: true}, func(m *meddler) {
		var wg sync.WaitGroup
		var begun atomic.Int64
		for range writers {
			wg.Go(func() {
				for ctx.Err() == nil {
					begun.Add(1)
					select {
					case <-st.writeHotKey(m, window):
					case <-ctx.Done():
					}
				}
			})
		}
		wg.Wait()
		st.note(window+factHotTries, float64(begun.Load())/float64(st.cfg.Seconds))
	})
}

// noteHotCommits goes by the time of the acknowledgement, whichever window began the transaction.
func (st *stage) noteHotCommits(context.Context) error {
	for _, w := range st.windows {
		commits := 0
		for second := w.From; second < w.To; second++ {
			commits += st.hotCommits[second]
		}
		if w.Name != result.WarmUp && w.Name != before.window {
			st.note(w.Name+factHotCommits, float64(commits)/float64(w.To-w.From))
		}
	}
	return nil
}

func summarizeHotKey(st *stage, s *summary) {
	s.table(
		column{"/before", func(w result.Figures) string { return ratio(w.Latency.P99, s.before.Latency.P99) }},
		column{"hot-begun/s", func(w result.Figures) string { return whole(s.fact(w.Name + factHotTries)) }},
		column{"hot-commits/s", func(w result.Figures) string { return fmt.Sprintf("%.1f", s.fact(w.Name+factHotCommits)) }},
		column{"/alone", func(w result.Figures) string {
			return ratio(s.fact(w.Name+factHotCommits), s.fact(oneWriter+factHotCommits))
		}},
	)
	s.line("commits/s and commit99 are the other writers'. The hot key had %d transactions a second, then %d looping writers.", st.cfg.HotRate, st.cfg.HotWriters)
	summarizeStatus(st, s, "named the hot key")
}
