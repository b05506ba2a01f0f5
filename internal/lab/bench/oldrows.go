package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	oldValueBytes = workload.OldValueBytes
	// oldRowBytes is about what such a row takes on a store's disk.
	oldRowBytes   = 290
	rowsPerCommit = 500
	fillers       = 48
	replicas      = 3

	oldGapSeconds = 600

	readingOldGap   = "reading the gap"
	readingSnapshot = "reading rows"
	factOldGap      = "the old gap:"
	factSnapshot    = "the snapshot:"
)

// A rowSum is the count and digest of some rows, in any order.
type rowSum struct{ count, digest uint64 }

func (s *rowSum) add(key, value []byte) {
	s.count, s.digest = s.count+1, s.digest+xxhash.Sum64(key)*(xxhash.Sum64(value)|1)
}

// An oldCommit is one transaction of old rows.
type oldCommit struct {
	ts timestamp.TS
	rowSum
}

func sumOf(commits []oldCommit) (all rowSum) {
	for _, c := range commits {
		all.count, all.digest = all.count+c.count, all.digest+c.digest
	}
	return all
}

func oldCommits(cfg Config) int {
	return cmp.Or(cfg.Old.Count(), int(cfg.HeldBytes)*cfg.Local.Stores/replicas/oldRowBytes) / rowsPerCommit
}

// writeOldRows writes rows until each store holds about cfg.HeldBytes, and returns their commits in order.
// It comes before the run, whose history does not include them.
//
// The rows have random keys among the traffic's, so that any stretch of time lies scattered through all the
// stores' blocks. If neighbours were written together, a scan of that stretch would have far less to read.
// The rows of cfg.Old are never read by their time, so they are written in order, which is much quicker.
func writeOldRows(ctx context.Context, target Target, cfg Config, progress io.Writer) (_ []oldCommit, err error) {
	s := &Session{target: target}
	if s.certs, err = certs.Open(target.Certs); err != nil {
		return nil, err
	}
	db, err := s.openStockClient()
	if err != nil {
		return nil, err
	}
	defer db.Close()

	commits := make([]oldCommit, oldCommits(cfg))
	fmt.Fprintf(progress, "writing %d old rows\n", len(commits)*rowsPerCommit)
	ranges := rand.Perm(cfg.Ranges)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(fillers)
	for i := 0; i < len(commits) && ctx.Err() == nil; i++ {
		g.Go(func() (err error) {
			for {
				// On a busy machine, a transaction may outlast its locks and be rolled back.
				commits[i], err = commitOldRows(ctx, db, i, ranges[i%len(ranges)], len(ranges), cfg.Old)
				if _, refused := errors.AsType[*tikverr.ErrRetryable](err); !refused && !tikverr.IsErrWriteConflict(err) {
					return err
				}
			}
		})
	}
	err = g.Wait()
	slices.SortFunc(commits, func(a, b oldCommit) int { return cmp.Compare(a.ts, b.ts) })
	return commits, err
}

func commitOldRows(ctx context.Context, db *txnkv.Client, number, inRange, ranges int, old workload.OldRows) (c oldCommit, _ error) {
	txn, err := db.Begin()
	if err != nil {
		return c, err
	}
	random := rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), byte(number >> 16), byte(number >> 24)})
	ids, values := rand.New(random), make([]byte, rowsPerCommit*oldValueBytes)
	_, _ = random.Read(values) // It never fails.
	for row := range rowsPerCommit {
		key, value := fmt.Appendf(workload.KeyInRange(inRange, ranges, ids), "/%x", number*rowsPerCommit+row), values[row*oldValueBytes:][:oldValueBytes]
		if old.Count() > 0 {
			key = old.Key(inRange, number/ranges*rowsPerCommit+row)
			value = workload.OldValue(key)
		}
		if err := txn.Set(key, value); err != nil {
			return c, err
		}
		c.add(key, value)
	}
	if err := txn.Commit(ctx); err != nil {
		return c, err
	}
	c.ts = timestamp.TS(transaction.TxnProbe{KVTxn: txn}.GetCommitter().GetCommitTS())
	return c, nil
}

func needOldRows(st *stage) error {
	if st.cfg.HeldBytes*int64(st.cfg.Local.Stores) < 2*replicas*oldRowBytes*rowsPerCommit || len(st.consumers) == 0 {
		return errors.New("this scenario reads old rows from a capture node; give it consumers, and at least --held 1MB")
	}
	return nil
}

// readOldGap reads as many old rows as ten minutes of the load have changes, from near the oldest. On
// the stores, they lie as ten minutes would that had since been buried under hours of the same load.
func (st *stage) readOldGap(ctx context.Context) error {
	live := st.plan.Rate * st.plan.WritesPerCommit()
	before, rest := st.oldRows[len(st.oldRows)/20], st.oldRows[len(st.oldRows)/20+1:]
	gap := rest[:min(max(oldGapSeconds*live/rowsPerCommit, 1), len(rest))]
	perSecond, err := st.readOldRows(ctx, readingOldGap, client.Options{From: &before.ts, Until: &gap[len(gap)-1].ts}, sumOf(gap))
	st.note(factOldGap+" changes", float64(sumOf(gap).count))
	st.note(factOldGap+" changes/s", perSecond)
	st.note(factOldGap+" times the live rate", perSecond/float64(live))
	return err
}

// readSnapshot reads a snapshot from before the run, which has exactly the old rows.
func (st *stage) readSnapshot(ctx context.Context) error {
	at := st.oldRows[len(st.oldRows)-1].ts
	perSecond, err := st.readOldRows(ctx, readingSnapshot, client.Options{From: &at, Until: &at, Snapshot: true}, sumOf(st.oldRows))
	st.note(factSnapshot+" rows", float64(sumOf(st.oldRows).count))
	st.note(factSnapshot+" rows/s", perSecond)
	return err
}

// readOldRows reads a feed to its end and checks it. The seconds that this took become a window.
func (st *stage) readOldRows(ctx context.Context, window string, o client.Options, want rowSum) (perSecond float64, _ error) {
	ctx, cancel := st.untilGivingUp(ctx)
	defer cancel()
	feeds, err := st.feedClient(ctx, Consumer{})
	if err != nil {
		return 0, err
	}
	defer feeds.Close()
	first, began := int(st.now()/result.Second), time.Now()
	r, err := feeds.Read(ctx, o)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	got, err := sumFeed(ctx, r)
	if err != nil {
		return 0, err
	}
	if got != want {
		return 0, &result.BrokenError{Consumer: window, Reason: fmt.Sprintf("complete: %d rows with digest %016x were written, and %d with digest %016x arrived",
			want.count, want.digest, got.count, got.digest)}
	}
	w := result.Window{Name: window, From: first, To: min(int(st.now()/result.Second)+1, st.plan.Seconds)}
	st.record(func(p *result.Part) { p.Windows = append(p.Windows, w) })
	return float64(int(float64(got.count) / time.Since(began).Seconds())), nil
}

// sumFeed reads a feed to its end.
func sumFeed(ctx context.Context, r *client.Reader) (got rowSum, _ error) {
	for batch, err := range r.Batches(ctx) {
		if err != nil {
			return got, err
		}
		for c := range batch.All() {
			got.add(c.Key, c.Value)
		}
		batch.Release()
	}
	return got, nil
}
