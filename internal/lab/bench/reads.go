package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	tikverr "github.com/tikv/client-go/v2/error"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/internal/lab/bench/result"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	commitsPerRead = 5
	maxOpenReads   = 1000
	factReads      = "reads of old rows:"
)

// A sighting is the hash of a value that a row was given, or was found to have, at a timestamp.
type sighting struct {
	ts    timestamp.TS
	value uint64
}

type rowRead struct {
	sighting
	key  []byte
	took time.Duration
}

// A rowLog holds the updates and reads of old rows, so that the reads can be checked once every commit is known.
type rowLog struct {
	mu      sync.Mutex
	updates map[uint64][]sighting // By the hash of the key.
	reads   []rowRead
	failed  int
}

func (l *rowLog) committed(ts timestamp.TS, writes []lean.Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.updates == nil {
		l.updates = map[uint64][]sighting{}
	}
	for _, w := range writes {
		if key := xxhash.Sum64(w.Key); !w.Insert {
			l.updates[key] = append(l.updates[key], sighting{ts, xxhash.Sum64(w.Value)})
		}
	}
}

// check requires that each read up to a timestamp saw the last update at or below it.
func (l *rowLog) check(upTo timestamp.TS) error {
	for _, read := range l.reads {
		want := sighting{0, xxhash.Sum64(workload.OldValue(read.key))}
		for _, update := range l.updates[xxhash.Sum64(read.key)] {
			if want.ts < update.ts && update.ts <= read.ts {
				want = update
			}
		}
		if read.ts <= upTo && read.value != want.value {
			return &result.BrokenError{Consumer: "reader", Reason: fmt.Sprintf("a read of %q at %s did not give the value that was committed at %s", read.key, read.ts, want.ts)}
		}
	}
	return nil
}

// readRows reads old rows through TiKV's client, at an even pace until the planned end.
func (s *Session) readRows(ctx context.Context) error {
	db, err := s.stockClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, s.zero.Add(seconds(s.plan.Seconds)))
	defer cancel()
	var open errgroup.Group
	open.SetLimit(maxOpenReads)
	random := rand.New(rand.NewPCG(s.seed(), rand.Uint64()))
	every(ctx, commitsPerRead*time.Second/time.Duration(s.plan.Rate), func(int) {
		key, ts, began := s.plan.Old.Any(random), s.probed.Load(), time.Now()
		open.Go(func() error {
			value, err := db.GetSnapshot(ts).Get(ctx, key)
			s.rows.mu.Lock()
			defer s.rows.mu.Unlock()
			if err == nil || tikverr.IsErrNotFound(err) {
				s.rows.reads = append(s.rows.reads, rowRead{sighting{timestamp.TS(ts), xxhash.Sum64(value.Value)}, key, time.Since(began)})
			} else if unlessOver(ctx, err) != nil {
				s.rows.failed++
			}
			return nil
		})
	})
	return open.Wait()
}

func (st *stage) checkReads(context.Context) error {
	upTo := timestamp.Max
	st.record(func(p *result.Part) {
		for _, w := range p.Writers {
			if w.Unfinished > 0 {
				upTo = min(upTo, w.CertainUpTo)
			}
		}
	})
	reads := st.rows.reads
	st.note(factReads+" checked", float64(len(reads)))
	st.note(factReads+" failed", float64(st.rows.failed))
	if slices.SortFunc(reads, func(a, b rowRead) int { return int(a.took - b.took) }); len(reads) > 0 {
		st.note(factReads+" p99 ms", reads[len(reads)*99/100].took.Seconds()*1000)
	}
	return st.rows.check(upTo)
}
