package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
)

const (
	oldValueBytes = 250
	// oldRowBytes is about what such a row takes on a store's disk.
	oldRowBytes   = 290
	rowsPerCommit = 2000
	fillers       = 16
	replicas      = 3
)

// writeOldRows writes rows among the traffic's keys, until each store holds about cfg.HeldBytes.
// It comes before the run, whose history does not include them.
func writeOldRows(ctx context.Context, target Target, cfg Config, progress io.Writer) (err error) {
	s := &Session{target: target}
	if s.certs, err = certs.Open(target.Certs); err != nil {
		return err
	}
	db, err := s.openStockClient()
	if err != nil {
		return err
	}
	defer db.Close()

	commits := int(cfg.HeldBytes * int64(cfg.Local.Stores) / replicas / oldRowBytes / rowsPerCommit)
	fmt.Fprintf(progress, "writing %d old rows\n", commits*rowsPerCommit)
	// Boundaries gives each table the share of these that it has of the ranges.
	places := workload.Boundaries(commits + 1)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(fillers)
	for _, i := range rand.Perm(len(places)) {
		g.Go(func() error {
			txn, err := db.Begin()
			if err != nil {
				return err
			}
			values := make([]byte, rowsPerCommit*oldValueBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(i >> 16)}).Read(values) // It never fails.
			for row := range rowsPerCommit {
				if err := txn.Set(fmt.Appendf(nil, "%s/old/%04d", places[i], row), values[row*oldValueBytes:][:oldValueBytes]); err != nil {
					return err
				}
			}
			return txn.Commit(ctx)
		})
		if ctx.Err() != nil {
			break
		}
	}
	return g.Wait()
}
