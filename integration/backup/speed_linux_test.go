package backup

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

var rowsToMeasure = flag.Int("rows", 2_000_000, "how many rows BenchmarkSpeed backs up")

// BenchmarkSpeed gives the figures of docs/online-backup.md. Each restore checks itself by its counts and digests.
func BenchmarkSpeed(b *testing.B) {
	s, dir := start(b, cluster.Config{}), b.TempDir()
	var bounds [][]byte
	for i := 1; i < 24; i++ {
		bounds = append(bounds, rowKey(i**rowsToMeasure/24))
	}
	must(b, s.admin.SplitAndScatter(b.Context(), bounds...))
	db := s.db()
	writeRows(b, db, *rowsToMeasure, func(i int) int { return i })
	time.Sleep(10 * time.Second) // For compactions to end.
	fmt.Printf("no backup: %s\n", s.lagDuring(db, func() { time.Sleep(5 * time.Second) }))
	var taken outcome
	for range 3 {
		for _, rate := range []string{"64MiB", "10GB"} {
			var speed string
			must(b, os.RemoveAll(dir))
			lag := s.lagDuring(db, func() {
				c := s.begin("backup", "--to", dir, "--rate", rate, "--json")
				speedOf := s.measure(func() { c.awaitLine("all rows are written") })
				taken = c.succeeds()
				speed = speedOf(taken.Bytes)
			})
			fmt.Printf("backup of %d MB at --rate %s: %s, %s\n", taken.Bytes/1e6, rate, speed, lag)
		}
	}
	writeRows(b, db, *rowsToMeasure/2, func(i int) int { return rand.N(1+rand.N(*rowsToMeasure/4))*4 + i/rowsPerTxn%4 })
	began := time.Now()
	s.begin("sink", "backup", "--name", "log", "--to", dir, "--until", s.now().String()).succeeds()
	fmt.Printf("log: %.0f changes/s\n", float64(*rowsToMeasure/2)/time.Since(began).Seconds())
	must(b, s.Close())
	for range 3 {
		r := start(b, cluster.Config{})
		c := r.begin("restore", "--from", dir, "--json")
		c.awaitLine("loading rows")
		load := r.measure(func() { c.awaitLine("replaying the log") })(3 * taken.Bytes)
		began := time.Now()
		c.awaitLine("counting the rows again")
		replay := time.Since(began)
		changes := c.succeeds().Changes.Count
		fmt.Printf("restore, in replicas: %s; replay: %.0f changes/s; proof: %s\n", load, float64(changes)/replay.Seconds(), time.Since(began)-replay)
		must(b, r.Close())
	}
}

func rowKey(i int) []byte { return fmt.Appendf(nil, "load/%010d", i) }

// rowValue is about 250 bytes of JSON, a third of them random.
func rowValue() []byte {
	return fmt.Appendf(nil, `{"shipper":%d,"carrier":%d,"status":%q,"origin":{"lat":%.5f,"lon":%.5f},"destination":{"lat":%.5f,"lon":%.5f},"rate_cents":%d,"weight_lbs":%d,"equipment":"dry van","reference":"%016x%016x"}`,
		rand.N(5000), rand.N(90000), []string{"open", "booked", "delivered"}[rand.N(3)], 50*rand.Float64(), -120*rand.Float64(), 50*rand.Float64(), -120*rand.Float64(),
		rand.N(900000), rand.N(45000), rand.Uint64(), rand.Uint64())
}

const rowsPerTxn = 500

// writeRows has four writers, of which each takes every fourth transaction.
func writeRows(b *testing.B, db *txnkv.Client, count int, row func(i int) int) {
	var writers errgroup.Group
	for writer := range 4 {
		writers.Go(func() error {
			for first := writer * rowsPerTxn; first < count; {
				txn, err := db.Begin()
				for i := first; i < first+rowsPerTxn && err == nil; i++ {
					err = txn.Set(rowKey(row(i)), rowValue())
				}
				if err != nil {
					return err
				} else if txn.Commit(b.Context()) == nil { // An overloaded cluster refuses some.
					first += 4 * rowsPerTxn
				}
			}
			return nil
		})
	}
	must(b, writers.Wait())
}

// measure times some work. Its result describes the speed, given how many bytes all stores have moved.
func (s *site) measure(work func()) func(bytes uint64) string {
	cpu := func() (total time.Duration) {
		for _, store := range s.Stores {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", store.PID()))
			must(s.t, err)
			for _, field := range bytes.Fields(stat)[13:15] { // User and system time.
				ticks, _ := strconv.Atoi(string(field))
				total += time.Duration(ticks) * 10 * time.Millisecond
			}
		}
		return total
	}
	began, before := time.Now(), cpu()
	work()
	took, used := time.Since(began), cpu()-before
	return func(bytes uint64) string {
		mb := float64(bytes) / 1e6
		return fmt.Sprintf("%.0f MB/s for each store, %.1f ms of CPU for each MB", mb/float64(len(s.Stores))/took.Seconds(), used.Seconds()*1000/mb)
	}
}

// lagDuring begins 200 transactions a second, whether or not earlier ones have ended, and describes their checkpoint lag.
func (s *site) lagDuring(db *txnkv.Client, work func()) string {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	feed, err := s.feed.Read(ctx, client.Options{})
	must(s.t, err)
	var checkpoint atomic.Uint64
	go func() {
		for c, err := range feed.Checkpoints(ctx) {
			if err == nil {
				checkpoint.Store(uint64(c.TS))
			}
		}
	}()
	var mu sync.Mutex
	var lags []time.Duration
	var done atomic.Bool
	var writers sync.WaitGroup
	writers.Go(func() {
		for ticks := time.Tick(5 * time.Millisecond); !done.Load(); <-ticks {
			writers.Go(func() {
				txn, err := db.Begin()
				if err != nil || txn.Set(rowKey(rand.N(*rowsToMeasure)), rowValue()) != nil || txn.Commit(ctx) != nil {
					return
				}
				committed := time.Now()
				for checkpoint.Load() < (transaction.TxnProbe{KVTxn: txn}).GetCommitTS() {
					time.Sleep(time.Millisecond)
				}
				mu.Lock()
				defer mu.Unlock()
				lags = append(lags, time.Since(committed))
			})
		}
	})
	work()
	done.Store(true)
	writers.Wait()
	slices.Sort(lags)
	return fmt.Sprintf("lag p99 %s over %d commits", lags[len(lags)*99/100].Round(time.Millisecond), len(lags))
}
