//go:build integration

package integration

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

var (
	benchChanges    = flag.Int("changes", 2_000_000, "the size of the benchmarks' backlog")
	benchTxnKeys    = flag.Int("txn-keys", 100, "the changes in each of its transactions")
	benchValueBytes = flag.Int("value-bytes", 250, "the size of its values")
)

const (
	benchPrefix  = "bench/"
	benchWriters = 16
)

// A backlog is history that waits in a cluster, with what it must amount to.
type backlog struct {
	*lab
	from, until client.Timestamp
	sum         client.Sum
	rows        map[string]string
}

// newBacklog writes keys drawn evenly from half as many as there are changes,
// so that a table sees both inserts and updates. One change in twenty deletes.
func newBacklog(b *testing.B, changes, txnKeys int) *backlog {
	l := &backlog{lab: startLab(b)}
	l.from = l.now(b)
	writers := min(benchWriters, changes/txnKeys)
	var group errgroup.Group
	for writer := range writers {
		group.Go(func() error {
			for range changes / txnKeys / writers {
				writes := map[string]string{}
				for len(writes) < txnKeys {
					n := rand.N(max(changes/2/writers, 2*txnKeys))*writers + writer // Writers never conflict.
					key := fmt.Sprintf("%s%08d", benchPrefix, n)
					if writes[key] = ""; rand.N(20) > 0 {
						writes[key] = document(n, *benchValueBytes)
					}
				}
				if err := l.commit(b.Context(), writes); err != nil {
					return err
				}
			}
			return nil
		})
	}
	must(b, group.Wait())
	l.until = l.now(b)
	var err error
	l.sum, err = l.feed.Audit(b.Context(), l.from, l.until, client.Keys{})
	must(b, err)
	l.rows = l.scan(b, benchPrefix, l.until)
	return l
}

// drain times one sink process from its start to its exit, and then checks every row.
func (l *backlog) drain(b *testing.B, s system, flags ...string) {
	b.StopTimer()
	var cpu time.Duration
	var peakKiB int
	for range b.N {
		name := fmt.Sprint("bench", rand.Uint32())
		cmd := exec.Command(clustertest.Binary(b), slices.Concat([]string{"sink"}, overriding(s.flags(name), flags), []string{
			"--name", name, "--capture", strings.Join(l.CaptureAddrs(), ","), "--snapshot=false", "--from", l.from.String(), "--until", l.until.String(),
		})...)
		b.StartTimer()
		p := start(b, cmd)
		for ; p.running(); time.Sleep(10 * time.Millisecond) {
			peakKiB = max(peakKiB, peakMemoryKiB(cmd.Process.Pid))
		}
		b.StopTimer()
		p.expectExit(b, 0, "")
		cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		got := s.read(b, name)
		sameRows(b, got.rows, l.rows)
		if got.log != nil && *got.log != l.sum {
			b.Fatalf("the destination's changes add up to %+v, and the stores' to %+v", *got.log, l.sum)
		}
	}
	changes := float64(l.sum.Count) * float64(b.N)
	b.ReportMetric(changes/b.Elapsed().Seconds(), "changes/s")
	b.ReportMetric(float64(cpu.Microseconds())/changes, "cpu-µs/change")
	b.ReportMetric(float64(peakKiB>>10), "peak-MiB")
	reportLoad(b)
}

// reportLoad says how busy the machine was, without which a rate means little.
func reportLoad(b *testing.B) {
	var load float64
	text, _ := os.ReadFile("/proc/loadavg")
	if _, err := fmt.Sscan(string(text), &load); err == nil {
		b.ReportMetric(load, "load")
	}
}

var peakLine = regexp.MustCompile(`VmHWM:\s*(\d+)`)

// peakMemoryKiB asks /proc, because a child's rusage starts from its parent's peak.
func peakMemoryKiB(pid int) (kib int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if found := peakLine.FindSubmatch(status); found != nil {
		kib, _ = strconv.Atoi(string(found[1]))
	}
	return kib
}

func (l *backlog) drainIntoEach(b *testing.B) {
	for _, kind := range []string{"parquet", "parquet-s3", "iceberg", "kafka", "kafka-debezium", "opensearch"} {
		b.Run(kind, func(b *testing.B) {
			s := systems[kind](b)
			b.Run("sink", func(b *testing.B) { l.drain(b, s) })
			if o, ok := s.(openSearchSystem); ok {
				b.Run("plain-loader", func(b *testing.B) { l.bulkLoad(b, o) })
				b.Run("sink-again", func(b *testing.B) { l.drain(b, s) }) // Now that Java has warmed up for it too.
			}
		})
	}
	b.Run("postgres", func(b *testing.B) {
		p := startPostgres(b)
		b.Run("sink", func(b *testing.B) { l.drain(b, withoutHistory{p}, "--history=false", "--period=1h") })
		b.Run("history", func(b *testing.B) { l.drain(b, p, "--period=1h") })
	})
}

type withoutHistory struct{ postgresSystem }

func (p withoutHistory) read(t testing.TB, name string) contents {
	return contents{rows: tableRows(t, p.connect(t), name)}
}

// BenchmarkBacklog is each sink's rate.
func BenchmarkBacklog(b *testing.B) { newBacklog(b, *benchChanges, *benchTxnKeys).drainIntoEach(b) }

// BenchmarkOneTransaction shows that memory does not depend on a transaction's size.
func BenchmarkOneTransaction(b *testing.B) {
	newBacklog(b, *benchChanges, *benchChanges).drainIntoEach(b)
}

// bulkLoad is the most that a loader could do: it sends the same changes as
// plain bulks, prepared beforehand, with no versions, tombstones or checkpoints.
func (l *backlog) bulkLoad(b *testing.B, o openSearchSystem) {
	const bulkBytes, senders = 2 << 20, 8
	b.StopTimer()
	r, err := l.feed.Read(b.Context(), client.Options{From: &l.from, Until: &l.until})
	must(b, err)
	bulks := []*bytes.Buffer{{}}
	for c, err := range r.Changes(b.Context()) {
		must(b, err)
		if bulks[len(bulks)-1].Len() >= bulkBytes {
			bulks = append(bulks, &bytes.Buffer{})
		}
		if bulk := bulks[len(bulks)-1]; c.Delete {
			fmt.Fprintf(bulk, `{"delete":{"_id":%q}}`+"\n", c.Key)
		} else {
			fmt.Fprintf(bulk, `{"index":{"_id":%q}}`+"\n"+`{"key":%[1]q,"ts":%d,"value":%s}`+"\n", c.Key, c.TS, c.Value)
		}
	}
	for range b.N {
		index := fmt.Sprint("/plain", rand.Uint32())
		must(b, o.call("PUT", index, []byte(`{"mappings":{"properties":{"key":{"type":"keyword"}}}}`), nil))
		var group errgroup.Group
		group.SetLimit(senders)
		b.StartTimer()
		for _, bulk := range bulks {
			group.Go(func() error {
				var answer struct{ Errors bool }
				if err := o.call("POST", index+"/_bulk?filter_path=errors", bulk.Bytes(), &answer); err != nil || !answer.Errors {
					return err
				}
				return fmt.Errorf("a bulk into %s had errors", index)
			})
		}
		must(b, group.Wait())
		b.StopTimer()
	}
	b.ReportMetric(float64(l.sum.Count)*float64(b.N)/b.Elapsed().Seconds(), "changes/s")
	reportLoad(b)
}
