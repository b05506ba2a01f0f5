//go:build integration

package oddreaders

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	tikverr "github.com/tikv/client-go/v2/error"
	stock "github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// maxPause is the longest that a writer rests between transactions.
	maxPause      = 50 * time.Millisecond
	commitTimeout = 40 * time.Second
	maxValueBytes = 4 << 20
)

// A version is a change or a row, with hashes in place of its values.
type version struct {
	ts     timestamp.TS
	key    string
	digest uint64
	// These are 0 for no value.
	value, before uint64
}

func versionOf(c change.Change) version {
	return version{ts: c.TS, key: string(c.Key), digest: xxhash.Sum64(change.Block{}.Append(c).First()), value: hashValue(c)}
}

func hashValue(c change.Change) uint64 {
	if c.Delete {
		return 0
	}
	return xxhash.Sum64(c.Value) | 1
}

// A transaction is one that has committed, or may have.
type transaction struct {
	ts       timestamp.TS
	versions []version
	// Unless it was acknowledged, its marker says whether it has committed. No other writes that key.
	acknowledged bool
	marker       string
}

// randomKey favours a few hot keys, and includes both ends of the keyspace and nearly the longest keys.
func randomKey(r *rand.Rand) string {
	first := pick(r, "a", "b", "c", "d", "e", "f", "\xff", "\x00")
	switch r.IntN(40) {
	case 0:
		return first
	case 1:
		return first + strings.Repeat("\x00", 1+r.IntN(3))
	case 2:
		return first + strings.Repeat("\xff", 1+r.IntN(3))
	case 3:
		return first + strings.Repeat("L", 4000) + strconv.Itoa(r.IntN(9))
	}
	return first + strconv.Itoa(r.IntN(1+r.IntN(3000)))
}

// randomWrites are mostly few and small, and now and then very many or very large.
func randomWrites(r *rand.Rand, writer int) map[string]change.Change {
	count, size := 1+r.IntN(12), func() int { return 8 + r.IntN(1+r.IntN(1200)) }
	switch x := r.IntN(1500); {
	case x < 2:
		count = 1500
	case x < 4:
		count, size = 2, func() int { return 300_000 + r.IntN(1_500_000) }
	case x < 5:
		count, size = 1, func() int { return maxValueBytes }
	case x < 30:
		count, size = 2, func() int { return 30_000 + r.IntN(60_000) }
	case x < 45:
		count = 200
	}
	writes := map[string]change.Change{}
	for range count {
		key := randomKey(r)
		if count > 100 {
			key += "/" + strconv.Itoa(writer) // Or it would always meet a conflict.
		}
		c := change.Change{Key: []byte(key), Delete: r.IntN(6) == 0}
		if !c.Delete {
			c.Value = make([]byte, size())
			for i := 0; i+8 <= len(c.Value); i += 64 {
				binary.BigEndian.PutUint64(c.Value[i:], r.Uint64())
			}
		}
		writes[key] = c
	}
	return writes
}

func (w *world) write(ctx context.Context, r *rand.Rand, id int) {
	for n := 0; ctx.Err() == nil; n++ {
		time.Sleep(upTo(r, maxPause))
		writes, marker := randomWrites(r, id), fmt.Sprintf("m/%d/%d", id, n)
		writes[marker] = change.Change{Key: []byte(marker), Value: []byte("m")}
		t := &transaction{marker: marker}
		if t.ts, t.acknowledged = w.commit(writes); t.ts == 0 {
			continue
		}
		for _, c := range writes {
			c.TS = t.ts
			t.versions = append(t.versions, versionOf(c))
		}
		if t.acknowledged {
			w.latest.Store(uint64(t.ts))
		}
		w.mu.Lock()
		w.txns = append(w.txns, t)
		w.mu.Unlock()
	}
}

// commit returns 0 if the transaction has certainly not committed.
func (w *world) commit(writes map[string]change.Change) (_ timestamp.TS, acknowledged bool) {
	txn, err := w.db.Begin()
	if err != nil {
		return 0, false
	}
	for _, c := range writes {
		if c.Delete {
			err = txn.Delete(c.Key)
		} else {
			err = txn.Set(c.Key, c.Value)
		}
		if err != nil {
			panic(err)
		}
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), commitTimeout)
	defer cancel()
	err = txn.Commit(ctx)
	committer := stock.TxnProbe{KVTxn: txn}.GetCommitter()
	if tikverr.IsErrWriteConflict(err) || committer.IsNil() {
		return 0, false
	}
	return timestamp.TS(committer.GetCommitTS()), err == nil
}

// committed returns every change in commit order, with the value that it replaced.
func (w *world) committed() (all []version) {
	for _, t := range w.txns {
		if !t.acknowledged {
			_, err := w.db.GetSnapshot(uint64(w.now())).Get(w.t.Context(), []byte(t.marker))
			if tikverr.IsErrNotFound(err) {
				continue
			}
			w.must(err)
		}
		all = append(all, t.versions...)
	}
	slices.SortFunc(all, func(a, b version) int { return cmp.Or(cmp.Compare(a.ts, b.ts), strings.Compare(a.key, b.key)) })
	values := map[string]uint64{}
	for i, v := range all {
		all[i].before, values[v.key] = values[v.key], v.value
	}
	return all
}
