//go:build integration

package integration

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
)

var baselineBinary = flag.String("baseline-binary", "", "an earlier build of rangefeed, for BenchmarkLogsAgainstABaseline")

// BenchmarkLogsAgainstABaseline times the Parquet and Kafka sinks of two builds
// in turn, on one backlog, and this build with typed columns too. It reads nothing
// back, since the builds' formats may differ: BenchmarkBacklog does that.
func BenchmarkLogsAgainstABaseline(b *testing.B) {
	if *baselineBinary == "" {
		b.Skip("give -baseline-binary")
	}
	l := newBacklog(b, *benchChanges, *benchTxnKeys)
	for _, kind := range []string{"parquet", "kafka", "kafka-debezium"} {
		b.Run(kind, func(b *testing.B) {
			s := typedLogs[kind](b)
			l.time(b, *baselineBinary, s.flags("warm-up"))
			for round := range 3 {
				name, file := fmt.Sprint("round", round), filepath.Join(b.TempDir(), "tables.yaml")
				must(b, os.WriteFile(file, fmt.Appendf(nil, `tables: {t: {prefix: %s, topic: %s-t, columns: {id: "bigint from key[1]", n: "decimal(12,2)", note: text}}}`, benchPrefix, name), 0o600))
				b.Run("baseline", func(b *testing.B) { l.time(b, *baselineBinary, s.flags(name+"-baseline")) })
				b.Run("this", func(b *testing.B) { l.time(b, clustertest.Binary(b), s.flags(name+"-this")) })
				b.Run("typed", func(b *testing.B) { l.time(b, clustertest.Binary(b), append(s.tableFlags(name), "--tables", file)) })
			}
		})
	}
}

// time runs one sink process over the whole backlog.
func (l *backlog) time(b *testing.B, binary string, flags []string) {
	cmd := exec.Command(binary, slices.Concat([]string{"sink"}, flags, []string{
		"--name", fmt.Sprint("bench", rand.Uint32()), "--capture", strings.Join(l.CaptureAddrs(), ","), "--snapshot=false", "--from", l.from.String(), "--until", l.until.String(),
	})...)
	began, peakKiB := time.Now(), 0
	p := start(b, cmd)
	for ; p.running(); time.Sleep(10 * time.Millisecond) {
		peakKiB = max(peakKiB, peakMemoryKiB(cmd.Process.Pid))
	}
	p.expectExit(b, 0, "")
	changes := float64(l.sum.Count)
	b.ReportMetric(changes/time.Since(began).Seconds(), "changes/s")
	b.ReportMetric(float64((cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()).Microseconds())/changes, "cpu-µs/change")
	b.ReportMetric(float64(peakKiB>>10), "peak-MiB")
	reportLoad(b)
}
