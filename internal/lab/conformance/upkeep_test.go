package conformance

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/lab/chance"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/lean"
	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A yard is a cluster of its own, for what it does to its ranges and disks unasked.
type yard struct {
	*testing.T
	cluster *cluster.Cluster
	admin   *client.Admin
	db      *lean.Client
}

func newYard(t *testing.T, controlFlags ...string) yard {
	c := clustertest.Start(t, cluster.Config{Args: map[cluster.Role][]string{cluster.Control: controlFlags}})
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(admin.Close)
	db, err := lean.Open(t.Context(), lean.Config{Config: kv.Config{Control: c.ControlAddrs()}, Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(db.Close)
	return yard{t, c, admin, db}
}

// write puts values that do not compress, or with a size of 0 deletes, each key
// in a transaction of its own. It returns the last commit's timestamp.
func (y yard) write(keys, size int) (last timestamp.TS) {
	random := rand.NewChaCha8([32]byte{byte(chance.Of(y).Uint32())})
	for _, k := range chance.Of(y).Perm(keys) {
		w := lean.Write{Key: fmt.Appendf(nil, "k%04d", k), Value: make([]byte, size), Delete: size == 0}
		_, _ = random.Read(w.Value)
		y.db.Submit(&lean.Txn{Writes: []lean.Write{w}, Done: func(r lean.Result) { last = max(last, r.CommitTS) }})
	}
	ctx, cancel := context.WithTimeout(y.Context(), time.Minute)
	defer cancel()
	if err := y.db.Drain(ctx); err != nil {
		y.Fatal(err)
	}
	return last
}

func (y yard) await(what string, met func() bool) {
	y.Helper()
	began := time.Now()
	for !met() {
		if time.Since(began) > 90*time.Second {
			y.Fatalf("still waiting for %s, with %d ranges and %d MiB in a store", what, len(y.ranges()), y.largestStore()>>20)
		}
		time.Sleep(100 * time.Millisecond)
	}
	note.Printf(y, "%s after %.1f s: %d ranges, %d MiB in a store", what, time.Since(began).Seconds(), len(y.ranges()), y.largestStore()>>20)
}

func (y yard) ranges() []client.RangeStatus {
	ranges, err := y.admin.Ranges(y.Context(), nil, nil)
	if err != nil {
		y.Fatal(err)
	}
	return ranges
}

func (y yard) largestStore() (largest int64) {
	for _, store := range y.cluster.Stores {
		var size int64
		_ = filepath.WalkDir(store.Dir, func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil //nolint:nilerr // Files come and go.
			}
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
			return nil
		})
		largest = max(largest, size)
	}
	return largest
}

func (y yard) collect(horizon timestamp.TS) {
	y.await("the horizon", func() bool {
		got, _ := y.admin.ForceGC(y.Context(), horizon) // It is refused until the cluster is resolved that far.
		return got >= horizon
	})
}

func TestALargeRangeSplitsAndItsEmptiedPartsMerge(t *testing.T) {
	const maxBytes = 2 << 20
	y := newYard(t, "--max-range-size", fmt.Sprint(maxBytes), "--merge-after", "1s")
	y.write(1000, 8<<10)
	y.await("splits", func() bool {
		var largest, sum uint64
		for _, r := range y.ranges() {
			largest, sum = max(largest, r.Bytes), sum+r.Bytes
		}
		return largest <= maxBytes && sum > 3*maxBytes
	})
	y.collect(y.write(1000, 0))
	y.await("merges", func() bool { return len(y.ranges()) == 1 })
}

// Its parts are too small for a split to measure them, and shrink by less than a busy range reports.
func TestATinyRangeSplitsAndItsEmptiedPartsMerge(t *testing.T) {
	y := newYard(t, "--max-range-size", "256KiB", "--merge-after", "1s")
	y.write(1000, 256)
	y.write(10, 32<<10)
	y.await("a split", func() bool { return len(y.ranges()) > 1 })
	last := y.write(1000, 0)
	time.Sleep(5 * time.Second) // The ranges report that they have fallen quiet before they shrink.
	y.collect(last)
	y.await("merges", func() bool { return len(y.ranges()) == 1 })
}

func TestABusyRangeSplitsAndItsQuietPartsMerge(t *testing.T) {
	y := newYard(t, "--max-range-rate", "100", "--merge-after", "1s")
	y.await("a split", func() bool {
		y.write(200, 1)
		return len(y.ranges()) > 1
	})
	y.await("merges", func() bool { return len(y.ranges()) == 1 })
}

func TestCollectedGarbageLeavesTheDisk(t *testing.T) {
	const keys, size, rounds = 64, 64 << 10, 40
	y := newYard(t)
	var last timestamp.TS
	for range rounds {
		last = y.write(keys, size)
	}
	y.await("the history", func() bool { return y.largestStore() > keys*size*rounds })
	y.collect(last)
	y.await("free space", func() bool { return y.largestStore() < keys*size*rounds/4 })
}

func TestThePartsOfARangeThatWasPlacedByHandStayWhereItWas(t *testing.T) {
	const maxBytes, chosen = 2 << 20, 2
	y := newYard(t, "--max-range-size", fmt.Sprint(maxBytes))
	if _, err := y.admin.Transfer(y.Context(), []byte("k"), chosen); err != nil {
		t.Fatal(err)
	}
	y.write(1000, 8<<10)
	y.await("splits", func() bool { return len(y.ranges()) >= 4 })
	time.Sleep(2 * placement.DefaultSettleTime)
	resp, err := http.Get("http://" + y.cluster.ControlAddrs()[0] + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	// On a busy machine a lead may move by an election, which is not control's doing.
	metrics, err := io.ReadAll(resp.Body)
	if balanced := regexp.MustCompile(`reason="balance"} [1-9].*`).Find(metrics); err != nil || balanced != nil {
		t.Errorf("control has moved parts for balance: %s, %v", balanced, err)
	}
}
