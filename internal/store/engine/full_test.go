package engine

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A shrunkDisk makes an engine's memtables, tables and levels maxShrinking times too small.
type shrunkDisk struct{ vfs.FS }

func (shrunkDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 * maxReserveBytes / maxShrinking, AvailBytes: 1 << 40}, nil
}

// BenchmarkAModelOfAFullStore fills an engine until it has the files of one that holds b.N GB. Run it with -benchtime 200x.
func BenchmarkAModelOfAFullStore(b *testing.B) {
	must := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	cfg := PebbleConfig{Dir: b.TempDir(), FS: shrunkDisk{vfs.Default}, Log: slog.Default(), Fatal: must}
	e, err := OpenPebble(cfg)
	must(err)
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 8<<10)
	random := rand.New(source)
	for n, total := uint64(0), 0; total < b.N*1e9/maxShrinking; n++ {
		size := min(int(250*math.Exp(0.8*random.NormFloat64()-0.32)), len(value))
		_, _ = source.Read(value[:size]) // It never fails.
		key, ts := fmt.Appendf(nil, "vload/%012d\x00\x01", random.IntN(1e9)), (1e12+n*64)<<18
		key = binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(key, ts), 1), ts-1)
		e.Set(key, value[:size])
		if total += len(key) + size; n%10 == 0 {
			e.Commit()
		}
		for n%2000 == 0 && e.DB().Metrics().Compact.NumInProgress > 0 { // A real store is written slowly enough for compactions to keep up.
			time.Sleep(time.Millisecond)
		}
	}
	e.Sync()()
	must(e.Close())
	began := time.Now()
	e, err = OpenPebble(cfg)
	must(err)
	b.ReportMetric(time.Since(began).Seconds(), "s-to-open")
	began = time.Now()
	must(e.CheckTables())
	b.ReportMetric(time.Since(began).Seconds(), "s-to-check")
	m := e.db.Metrics()
	b.ReportMetric(float64(m.Total().TablesCount), "tables")
	b.ReportMetric(float64(m.BlobFiles.LiveCount), "value-files")
	must(e.Close())
}
