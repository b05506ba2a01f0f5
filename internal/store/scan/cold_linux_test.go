package scan

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These benchmarks need 2 GB of disk and two minutes:
//
//	go test ./internal/store/scan -run - -bench . -benchtime 3x

const (
	valueBytes = 250
	// versionsPerRange make 600 MB.
	versionsPerRange = 2_200_000
	retention        = 4 * time.Hour
	// storeRate is the changes a second of 1,125 replicas at Harborline.
	storeRate = 3750
)

var (
	now = timestamp.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	// The typical range has Harborline's mean rate, and the busy one thirty times that.
	coldRanges = []struct {
		name  string
		every time.Duration
	}{{"typical", 300 * time.Millisecond}, {"busy", 10 * time.Millisecond}}
	windows = []struct {
		name        string
		from, until timestamp.TS
	}{
		{"last 3s", now.Add(-3 * time.Second), timestamp.Max},
		{"last 10m", now.Add(-10 * time.Minute), timestamp.Max},
		{"1m, 2h ago", now.Add(-121 * time.Minute), now.Add(-120 * time.Minute)},
	}
)

// A disk is an engine that counts what it reads.
type disk struct {
	vfs.FS
	*engine.Pebble
	b      *testing.B
	dir    string
	read   atomic.Int64
	random *rand.ChaCha8
	writer mvcc.Writer
	value  []byte
	writes int
}

type countedFile struct {
	vfs.File
	read *atomic.Int64
}

func (d *disk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return countedFile{f, &d.read}, nil
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func newDisk(b *testing.B) *disk {
	d := &disk{FS: vfs.Default, b: b, dir: b.TempDir(), random: rand.NewChaCha8([32]byte{}), value: make([]byte, valueBytes)}
	d.open()
	b.Cleanup(func() { d.must(d.Close()) })
	return d
}

func (d *disk) must(err error) {
	if err != nil {
		panic(err)
	}
}

func (d *disk) open() {
	var err error
	d.Pebble, err = engine.OpenPebble(engine.PebbleConfig{Dir: d.dir, FS: d, Log: slog.Default(), Fatal: d.must})
	d.must(err)
}

// reopen empties Pebble's caches.
func (d *disk) reopen() {
	d.must(d.DB().Flush())
	d.must(d.Close())
	d.open()
	for !d.DB().Metrics().Table.InitialStatsCollectionComplete {
		time.Sleep(10 * time.Millisecond)
	}
}

// chill empties the kernel's too.
func (d *disk) chill() {
	d.reopen()
	tables, _ := filepath.Glob(filepath.Join(d.dir, "*.sst"))
	values, _ := filepath.Glob(filepath.Join(d.dir, "*.blob"))
	for _, name := range append(tables, values...) {
		if f, err := os.Open(name); err == nil {
			d.must(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
			d.must(f.Close())
		}
	}
}

func (d *disk) write(key []byte, ts timestamp.TS) {
	_, _ = d.random.Read(d.value)
	d.writer.Write(d.Pebble, mvcc.Version{Key: key, TS: ts, Start: ts - 1, Kind: mvcc.Put, Value: d.value})
	// In groups, as a store's loop commits under load.
	if d.writes++; d.writes%32 == 0 {
		d.Commit()
	}
}

func (d *disk) compact() {
	d.Commit()
	d.must(d.DB().Compact(d.b.Context(), []byte{0}, []byte{0xff}, true))
}

// fill writes each range's old rows over a month, then updates them evenly
// through the retention. After compaction the updates lie scattered through
// the old blocks, which is the worst case.
func (d *disk) fill() {
	rng := rand.New(d.random)
	rows := map[string]int{}
	for _, r := range coldRanges {
		rows[r.name] = versionsPerRange - int(retention/r.every)
		for i := range rows[r.name] {
			d.write(fmt.Appendf(nil, "%s/%08d", r.name, i), now.Add(-retention-time.Duration(rng.Int64N(int64(30*24*time.Hour)))))
		}
	}
	const tick = 10 * time.Millisecond
	for ago := retention - tick; ago >= 0; ago -= tick {
		ts := now.Add(-ago)
		for _, r := range coldRanges {
			if ago%r.every == 0 {
				d.write(fmt.Appendf(nil, "%s/%08d", r.name, rng.IntN(rows[r.name])), ts)
			}
		}
	}
	d.compact()
}

func (d *disk) changes(sp span.Span, from, until timestamp.TS) (n int) {
	for part, done := (Part{Span: sp}), false; !done; {
		var err error
		step := Step{Reader: d.Pebble, Allowance: 1 << 20}
		part, done, err = step.Changes(part, from, until, func(change.Change) { n++ })
		d.must(err)
	}
	return n
}

func BenchmarkCatchUpOfACold600MBRange(b *testing.B) {
	d := newDisk(b)
	d.fill()
	b.Logf("%d MB on disk", d.TableBytes()/1e6)
	for _, r := range coldRanges {
		for _, w := range windows {
			b.Run(r.name+"/"+w.name, func(b *testing.B) {
				var changes int
				for b.Loop() {
					b.StopTimer()
					d.chill()
					d.read.Store(0)
					b.StartTimer()
					changes = d.changes(span.Prefix([]byte(r.name)), w.from, w.until)
				}
				if want := int(min(w.until, now).Sub(w.from) / r.every); changes != want {
					b.Fatalf("found %d changes, want %d", changes, want)
				}
				b.ReportMetric(float64(changes), "changes")
				b.ReportMetric(float64(d.read.Load())/1e6, "MB-read")
			})
		}
	}
}

func cpu() time.Duration {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWritesAndAFailover writes ten minutes of a store's changes, flushes
// and compactions included. It then reads the last three seconds of 375 ranges
// as they lie, which is what a new leader does when a rack dies.
func BenchmarkWritesAndAFailover(b *testing.B) {
	const writes, ranges, led = 600 * storeRate, 1125, 375
	var writing, reading time.Duration
	var read int64
	for b.Loop() {
		d := newDisk(b)
		rng, began := rand.New(d.random), cpu()
		for i := range writes {
			d.write(fmt.Appendf(nil, "%04d/%08d", rng.IntN(ranges), rng.IntN(versionsPerRange)), now.Add(time.Duration(i)*time.Second/storeRate))
		}
		for d.DB().Metrics().Compact.NumInProgress+d.DB().Metrics().Flush.NumInProgress > 0 {
			time.Sleep(10 * time.Millisecond)
		}
		writing += cpu() - began
		d.read.Store(0)
		start, from := time.Now(), now.Add(597*time.Second)
		for r := range led {
			d.changes(span.Prefix(fmt.Appendf(nil, "%04d/", r)), from, timestamp.Max)
		}
		reading, read = reading+time.Since(start), read+d.read.Load()
	}
	b.ReportMetric(float64(writing.Nanoseconds())/float64(b.N*writes), "cpu-ns/write")
	b.ReportMetric(reading.Seconds()*1e3/float64(b.N), "failover-ms")
	b.ReportMetric(float64(read)/1e6/float64(b.N), "failover-MB-read")
}

// BenchmarkReplayAgainstTheDataHeld reads the same changes out of more and more old rows,
// all compacted together. Two ranges have Harborline's ratio of changes to data. A pass is
// one scan of every range: over the time that fills a slice there, a spool, or the spool of one shard in four.
// It needs 5 GB of disk.
func BenchmarkReplayAgainstTheDataHeld(b *testing.B) {
	const every = 150 * time.Millisecond
	for _, ranges := range []int{1, 2, 4} {
		b.Run(fmt.Sprint(600*ranges, "MB"), func(b *testing.B) {
			d := newDisk(b)
			rng, rows := rand.New(d.random), ranges*versionsPerRange
			key := func(row int) []byte { return fmt.Appendf(nil, "%d/%08d", row/versionsPerRange, row) }
			for row := range rows {
				d.write(key(row), now.Add(-retention-time.Duration(rng.Int64N(int64(30*24*time.Hour)))))
			}
			for ago := retention; ago >= 0; ago -= every {
				d.write(key(rng.IntN(rows)), now.Add(-ago))
			}
			d.compact()
			b.Logf("%d MB on disk", d.TableBytes()/1e6)
			for _, ago := range []time.Duration{10 * time.Minute, 2 * time.Hour} {
				for _, width := range []time.Duration{140 * time.Millisecond, 30 * time.Second, 2 * time.Minute} {
					b.Run(fmt.Sprintf("%v/%v ago", width, ago), func(b *testing.B) { d.passes(b, ranges, now.Add(-ago), width) })
				}
			}
		})
	}
}

// passes reads one stretch of time after another from the disk, and then the same from the kernel's cache.
func (d *disk) passes(b *testing.B, ranges int, from timestamp.TS, width time.Duration) {
	pass := func(i int) {
		for r := range ranges {
			d.changes(span.Prefix(fmt.Appendf(nil, "%d/", r)), from.Add(time.Duration(i)*width), from.Add(time.Duration(i+1)*width))
		}
	}
	d.chill()
	d.read.Store(0)
	for i := 0; b.Loop(); i++ {
		pass(i)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e3/float64(b.N), "disk-ms/pass")
	b.ReportMetric(float64(d.read.Load())/1e6/float64(b.N), "MB-read/pass")

	d.reopen()
	began := time.Now()
	for i := range b.N {
		pass(i)
	}
	b.ReportMetric(time.Since(began).Seconds()*1e3/float64(b.N), "cached-ms/pass")
}
