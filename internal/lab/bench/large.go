package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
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
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		cfg := kv.Config{Control: st.target.Control}
		if st.certs != nil {
			cfg.CA, cfg.Cert, cfg.Key = st.certs.Files()
		}
		db, err := kv.Open(ctx, cfg)
		if err != nil {
			return err
		}
		defer db.Close() // Like a program that exits, it leaves the secondaries to the stores.
		txn, err := db.Begin()
		if err != nil {
			return err
		}
		writes := new(meddler).noise(keys, valueBytes)
		for _, w := range writes {
			if err := txn.Set(w.Key, w.Value); err != nil {
				return err
			}
		}
		var info transaction.TxnInfo
		txn.SetCommitCallback(func(text string, _ error) {
			_ = json.Unmarshal([]byte(text), &info) // Without the timestamp, the check fails.
		})
		began := time.Now()
		if err := txn.Commit(ctx); err != nil {
			return fmt.Errorf("commit %d values of %d bytes: %w", keys, valueBytes, err)
		}
		st.note(fmt.Sprintf("seconds to commit %d values of %d bytes", keys, valueBytes), time.Since(began).Seconds())
		account := &result.Writer{Generator: -1, Ledger: result.NewLedger(st.plan)}
		for _, w := range writes {
			account.Ledger.Enter(timestamp.TS(info.CommitTS), w.Key, w.Value, false)
		}
		st.record(func(p *result.Part) { p.Writers = append(p.Writers, account) })
		return nil
	}
}
