package bench

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// outgrowCapture commits a quarter more than capture's memory at once, over all ranges of a table.
func (st *stage) outgrowCapture(ctx context.Context) error {
	const valueBytes = 128 << 10
	size := cmp.Or(st.cfg.CaptureMemory, defaultCaptureMemory) * 5 / 4
	var done <-chan lean.Result
	err := st.meddle(ctx, func(m *meddler) {
		done = m.submit(&lean.Txn{Writes: m.noise(int(size/valueBytes), valueBytes), Hold: time.Millisecond})
	})
	st.noteFate(fmt.Sprintf("the transaction of %d MiB", size>>20), done)
	return err
}

// noise returns puts of new keys, spread over a table, whose values do not compress.
func (m *meddler) noise(keys, valueBytes int) []lean.Write {
	writes := m.beside(workload.Spread(workload.Loads, keys)...)
	random := rand.NewChaCha8([32]byte{})
	for i := range writes {
		writes[i].Value = make([]byte, valueBytes)
		_, _ = random.Read(writes[i].Value) // It never fails.
	}
	return writes
}

// stockTransaction commits so many values at once with TiKV's own client.
func stockTransaction(keys, valueBytes int) deed {
	return func(st *stage, ctx context.Context) error {
		db, err := st.openStockClient()
		if err != nil {
			return err
		}
		defer db.Close() // Like a program that exits, it leaves the secondaries to the stores.
		m := &meddler{writer: st.writerOn(newStock(db), -1, Writing{Stock: true})}
		t := &lean.Txn{Writes: m.noise(keys, valueBytes), Once: true}
		began := time.Now()
		m.start(t, func(r lean.Result) {
			what := fmt.Sprintf("%d values of %d bytes", keys, valueBytes)
			if r.Outcome == lean.Committed {
				st.note("seconds to commit "+what, time.Since(began).Seconds())
			} else {
				st.note("seconds until it FAILED to commit "+what, time.Since(began).Seconds())
			}
		})
		m.finish(ctx)
		return nil
	}
}

const (
	importTable    = "import/" // No traffic writes here.
	importRowBytes = 1000
	// maxImportBytes of such rows fit the stores' default limits, if no transaction has over a third.
	maxImportBytes = 96e6
	factImported   = "large transactions: committed"
	factPrewritten = "large transactions: fully prewritten"
	factImportTook = "large transactions: seconds until the last had ended"
	factUpset      = "the split or move:"
	// importing names the seconds from the large transactions' start until the last had ended.
	importing = "while open"
)

// carveImportRange gives the large transactions a range that nothing else writes to.
func (st *stage) carveImportRange(ctx context.Context) error {
	ctx, cancel := st.untilGivingUp(ctx)
	defer cancel()
	table := span.Prefix([]byte(importTable))
	return errors.Join(st.connectStock(ctx), st.admin.Split(ctx, table.Start, table.End))
}

// An upset is done to the large transactions' range while they hold their locks.
type upset func(context.Context, *client.Admin) error

var middleOfImports = []byte(importTable + "8")

func splitImports(ctx context.Context, admin *client.Admin) error {
	return admin.Split(ctx, middleOfImports)
}

// moveImports moves the leader's replica, which takes a second store in the leader's rack.
func moveImports(ctx context.Context, admin *client.Admin) error {
	_, err := admin.Move(ctx, middleOfImports, 0, 0)
	return err
}

// importRows returns puts of random keys, so that concurrent transactions' locks interleave.
func importRows(bytes int64) []lean.Write {
	writes := make([]lean.Write, max(bytes/importRowBytes, 1))
	for i := range writes {
		key := fmt.Appendf(nil, "%s%016x", importTable, rand.Uint64())
		writes[i] = lean.Write{Key: key, Value: make([]byte, importRowBytes-len(key))}
		_, _ = cryptorand.Read(writes[i].Value) // It never fails.
	}
	return writes
}

// largeTransactions runs Config.Transactions at once with the stock client. Those
// that are to commit meet the upset between their two phases, from when the first
// gets there. Those that abandon their locks meet it once all have done so.
func largeTransactions(intent lean.Intent, disturb upset) deed {
	return func(st *stage, ctx context.Context) error {
		lasting, cancel := st.untilGivingUp(ctx)
		defer cancel()
		disturbOnce := sync.OnceFunc(func() {
			if disturb == nil {
				return
			}
			began, how := time.Now(), "was made"
			if err := disturb(lasting, st.admin); err != nil {
				how = fmt.Sprintf("FAILED (%.150s)", err)
			}
			st.note(factUpset+" "+how+", in ms", float64(time.Since(began).Milliseconds()))
		})
		txns := make([]*lean.Txn, st.cfg.Transactions)
		for i := range txns {
			txns[i] = &lean.Txn{Writes: importRows(st.cfg.LargeBytes / int64(len(txns))), Intent: intent, Once: true}
			txns[i].Locked = func(timestamp.TS) {
				st.note(factPrewritten, 1)
				if intent == lean.Commit {
					disturbOnce()
				}
			}
		}
		began := st.now()
		err := st.meddleBy(ctx, Writing{Stock: true}, func(m *meddler) {
			for _, t := range txns {
				m.start(t, func(r lean.Result) { st.note(factImported, truth(r.Outcome == lean.Committed)) })
			}
		})
		disturbOnce()
		ended := st.now()
		st.note(factImportTook, float64(ended-began)/float64(result.Second))
		last := st.plan.Seconds - 1
		open := result.Window{Name: importing, From: min(int(began/result.Second), last), To: min(int(ended/result.Second), last) + 1}
		st.record(func(p *result.Part) { p.Windows = append(p.Windows, open) })
		return err
	}
}

func summarizeLarge(st *stage, s *summary) {
	s.table(column{"/before", func(w result.Figures) string { return ratio(w.Latency.P99, s.before.Latency.P99) }}, storeMemory)
	s.line("%d transactions, %s in all: %.0f fully prewritten, %.0f committed, all ended after %.1f s.",
		st.cfg.Transactions, humanize.Bytes(uint64(st.cfg.LargeBytes)), s.fact(factPrewritten), s.fact(factImported), s.fact(factImportTook))
	s.facts(factUpset)
	var age result.Millis
	worst := s.Timeline[s.before.To]
	for _, m := range s.Timeline[s.before.To:] {
		age = max(age, m.Age)
		if m.Latency.P99 > worst.Latency.P99 {
			worst = m
		}
	}
	s.line("Greatest checkpoint age %s ms; a second plus a second per 100 MB is %d ms.", age, 1000+st.cfg.LargeBytes/100_000)
	s.line("Other writers' commit p99 in their worst second (%d s): %s ms.", worst.Second, worst.Latency.P99)
}
