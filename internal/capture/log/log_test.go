package log

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The logs here hold one change at each timestamp above 100, in a frame of 50
// bytes, and so ten frames to a segment.
const frameBytes = 50

func config(t *testing.T) Config {
	return Config{FS: vfs.Default, Dir: t.TempDir(), Timelines: timeline.Chain{}.Begin(7, 0), SegmentBytes: 10 * frameBytes, TailBytes: 400}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func frame(ts timestamp.TS) Frame {
	f := Frame{Changes: change.Block{}.Append(change.Change{TS: ts, Key: []byte("k")}), Through: ts}
	f.Sum.Add(f.Changes.First())
	return f
}

// resume opens the log, and appends changes up to ts.
func resume(t *testing.T, cfg Config, ts timestamp.TS) *Log {
	t.Helper()
	l, err := Open(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, l.Close()) })
	l.Skip(max(l.Head(), 100))
	for next := l.Head() + 1; next <= ts; next++ {
		l.Append(frame(next))
	}
	must(t, l.Flush(1<<20))
	return l
}

// gaps reads the log above after, checks what it finds, and lists what it lacks.
func gaps(t *testing.T, l *Log, after timestamp.TS) string {
	t.Helper()
	var found []string
	for at, buf := Offset(0), make([]byte, 3*frameBytes); ; {
		r, err := l.Read(after, at, buf)
		switch {
		case err != nil:
			continue
		case r.GapEnd != 0:
			found, after = append(found, fmt.Sprintf("%d-%d", after+1, r.GapEnd)), r.GapEnd
			continue
		case r.AtEnd:
			if after != r.Frame.Through {
				t.Fatalf("the changes end at %d, and the log at %d", after, r.Frame.Through)
			}
			return strings.Join(found, " ")
		}
		var sum change.Sum
		for c := range r.Frame.Changes.Records() {
			if sum.Add(c); c.TS() > after+1 {
				t.Fatalf("change %d follows %d with no gap reported", c.TS(), after)
			}
			after = max(after, c.TS())
		}
		if at = r.Next; sum != r.Frame.Sum {
			t.Fatalf("a frame through %d has the sum %v, want %v", r.Frame.Through, r.Frame.Sum, sum)
		}
	}
}

func files(t *testing.T, cfg Config) []string {
	paths, err := filepath.Glob(filepath.Join(cfg.Dir, "*"))
	must(t, err)
	return paths
}

func edit(t *testing.T, path string, change func([]byte) []byte) {
	b, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, change(b), 0o600))
}

func TestRestartWithEveryKindOfDisk(t *testing.T) {
	const third = segmentHeaderBytes + 2*frameBytes + 5 // A byte of the third frame.
	tear := func(b []byte) []byte { return b[:third] }
	zero := func(b []byte) []byte { clear(b[third:]); return b }
	flip := func(b []byte) []byte { b[third+40]++; return b }
	swap := func(b []byte) []byte {
		return slices.Concat(b[:third-5], b[third-5+frameBytes:], b[third-5:][:frameBytes])
	}
	for name, tc := range map[string]struct {
		file   int
		damage func([]byte) []byte
		head   timestamp.TS
		gaps   string
	}{
		"intact":               {0, slices.Clone[[]byte], 140, ""},
		"torn at the end":      {3, tear, 132, ""},
		"zeroed at the end":    {3, zero, 132, ""},
		"corrupt at the end":   {3, flip, 132, ""},
		"empty newest file":    {3, func([]byte) []byte { return nil }, 130, ""},
		"torn in the middle":   {1, tear, 140, "113-120"},
		"corrupt in a segment": {1, flip, 140, "113-120"},
		"frames out of place":  {1, swap, 140, "113-120"},
		"corrupt header":       {1, func(b []byte) []byte { b[40]++; return b }, 140, "111-120"},
		"corrupt salt":         {1, func(b []byte) []byte { b[checkedHeaderBytes]++; return b }, 140, "111-120"},
		"garbage at the end":   {1, func(b []byte) []byte { return append(b, "junk"...) }, 140, "121-130"},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := config(t)
			must(t, resume(t, cfg, 140).Close())
			edit(t, files(t, cfg)[tc.file], tc.damage)
			if head := resume(t, cfg, 0).Head(); head != tc.head {
				t.Errorf("resumed from %d, want %d", head, tc.head)
			}
			if got := gaps(t, resume(t, cfg, 160), 100); got != tc.gaps {
				t.Errorf("gaps %q, want %q", got, tc.gaps)
			}
		})
	}
}

func TestASegmentThatCannotBeReadBecomesAGapAtAStart(t *testing.T) {
	cfg := config(t)
	must(t, resume(t, cfg, 140).Close())
	bad := files(t, cfg)[1]
	cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == bad {
			return syscall.EIO
		}
		return nil
	}))
	if got := gaps(t, resume(t, cfg, 160), 100); got != "111-120" {
		t.Errorf("gaps %q", got)
	}
}

// Both logs begin at the same offset, and have frames of the same size.
func TestPartsOfAnotherLogAreNeverJoinedToThisOne(t *testing.T) {
	for name, from := range map[string]int{"a segment": 0, "the frames of a segment": segmentHeaderBytes} {
		t.Run(name, func(t *testing.T) {
			old, cfg := config(t), config(t)
			must(t, resume(t, old, 110).Close())
			l, err := Open(cfg)
			must(t, err)
			l.Skip(120)
			for ts := range timestamp.TS(30) {
				l.Append(frame(121 + ts))
			}
			must(t, l.Close())
			other, err := os.ReadFile(files(t, old)[0])
			must(t, err)
			edit(t, files(t, cfg)[0], func(b []byte) []byte { return append(b[:from], other[from:]...) })
			gaps(t, resume(t, cfg, 160), 100)
		})
	}
}

func TestAnotherLogsSegmentIsTrustedNoFurtherThanItsTimelineWasSettled(t *testing.T) {
	other, cfg := config(t), config(t)
	must(t, resume(t, other, 108).Close())
	l := resume(t, cfg, 0)
	for range 9 { // One transaction fills the first segment, so that the second begins above 101.
		l.Append(Frame{Changes: frame(101).Changes})
	}
	l.Append(frame(101))
	l.Append(frame(102))
	must(t, l.Close())
	must(t, os.Rename(files(t, other)[0], files(t, cfg)[0]))
	cfg.Timelines = cfg.Timelines.Raise(104, 150).Begin(8, 150)
	l, err := Open(cfg)
	must(t, err)
	l.Skip(150)
	if got := gaps(t, l, 100); got != "105-150" {
		t.Errorf("gaps %q", got)
	}
}

func TestLogOfAnotherClusterOrShardIsDiscarded(t *testing.T) {
	for _, other := range []func(*Config){
		func(c *Config) { c.Timelines = timeline.Chain{}.Begin(8, 0) },
		func(c *Config) { c.Shard = change.Partition{Index: 0, Of: 2} },
	} {
		cfg := config(t)
		must(t, resume(t, cfg, 140).Close())
		other(&cfg)
		if l, err := Open(cfg); err != nil || l.Head() != 0 || len(files(t, cfg)) != 0 {
			t.Errorf("error %v, and files %v left", err, files(t, cfg))
		}
	}
}

func TestOfAnEndedTimelineOnlyWhatWasSettledIsKept(t *testing.T) {
	for settled, want := range map[timestamp.TS]string{90: "101-150", 110: "111-150", 111: "112-150", 125: "126-150", 145: "141-150"} {
		cfg := config(t)
		must(t, resume(t, cfg, 140).Close())
		cfg.Timelines = cfg.Timelines.Raise(settled, 150).Begin(8, 150)
		l, err := Open(cfg)
		must(t, err)
		l.Skip(150)
		l.Append(frame(151))
		if got := gaps(t, l, 100); got != want {
			t.Errorf("settled at %d, the gaps are %q, want %q", settled, got, want)
		}
		must(t, l.Close())
		// The files still hold the rest, and it must not come back.
		if got := gaps(t, resume(t, cfg, 180), 100); got != want {
			t.Errorf("settled at %d and opened again, the gaps are %q, want %q", settled, got, want)
		}
	}
}

func TestAnotherFormatVersionIsAClearError(t *testing.T) {
	cfg := config(t)
	must(t, resume(t, cfg, 105).Close())
	edit(t, files(t, cfg)[0], func(b []byte) []byte {
		binary.BigEndian.PutUint32(b[8:], formatVersion+1)
		binary.BigEndian.PutUint32(b[4:], crc32.Checksum(b[8:checkedHeaderBytes], castagnoli))
		return b
	})
	if _, err := Open(cfg); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", formatVersion+1)) {
		t.Errorf("got %v", err)
	}
}

func TestDamageToTheOpenSegmentBecomesAGap(t *testing.T) {
	cfg := config(t)
	l := resume(t, cfg, 118)
	must(t, os.Remove(files(t, cfg)[1]))
	if got := gaps(t, l, 100); got != "111-118" {
		t.Errorf("gaps %q", got)
	}
	l.Append(frame(119))
	if got := gaps(t, l, 112); got != "113-118" {
		t.Errorf("gaps %q after another frame", got)
	}
}

func TestSkipGivesUpAPartlyAppendedTransactionWhole(t *testing.T) {
	l := resume(t, config(t), 110)
	l.Append(Frame{Changes: frame(115).Changes})
	if l.Skip(112); l.Head() != 115 {
		t.Errorf("the head is %d", l.Head())
	}
}

func TestFlushKeepsTheNewestWithinTheBudget(t *testing.T) {
	cfg := config(t)
	l := resume(t, cfg, 200)
	must(t, l.Flush(3*(10*frameBytes+segmentHeaderBytes)))
	if got := gaps(t, l, 100); got != "101-170" || len(files(t, cfg)) != 3 {
		t.Errorf("gaps %q in %d files", got, len(files(t, cfg)))
	}
	for ts, want := range map[timestamp.TS]uint64{200: 0, 195: 5, 175: 25, 140: 60} {
		if got := l.BytesAbove(ts); got != want*frameBytes {
			t.Errorf("%d bytes above %d, want %d", got, ts, want*frameBytes)
		}
	}
}

func TestFramerCutsBetweenTransactionsWhereItCan(t *testing.T) {
	var got []string
	f := Framer{MaxBytes: 3 * (frameBytes - FrameHeaderBytes), Emit: func(f Frame) error {
		got = append(got, fmt.Sprintf("%d@%d", f.Sum.Count, f.Through))
		return nil
	}}
	for _, ts := range []timestamp.TS{10, 10, 20, 20, 30, 30, 30, 30, 40} {
		must(t, f.Add(frame(ts).Changes.First()))
	}
	must(t, f.End(50))
	if want := "2@19 2@29 3@0 2@50"; strings.Join(got, " ") != want {
		t.Errorf("frames %v, want %s", got, want)
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(frame(5).encode(1), false)
	f.Add(Frame{Through: 9}.encode(1), true)
	f.Fuzz(func(t *testing.T, b []byte, mend bool) {
		if b = bytes.Clone(b); mend && len(b) >= FrameHeaderBytes {
			binary.BigEndian.PutUint32(b, checksum(b, 1))
		}
		if frame, err := decodeFrame(b, 1); err == nil && !bytes.HasPrefix(b, frame.encode(1)) {
			t.Fatalf("%x decodes to %+v", b, frame)
		}
	})
}

func FuzzOpenSegment(f *testing.F) {
	header := (&Log{}).encodeHeader(&segment{base: 1, from: 100})
	f.Add(slices.Concat(header, frame(101).encode(1), frame(102).encode(1+frameBytes)))
	f.Add(slices.Concat(header, bytes.Repeat([]byte{0xff}, 100)))
	f.Fuzz(func(t *testing.T, b []byte) {
		cfg := Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 1 << 10}
		must(t, cfg.FS.MkdirAll(cfg.Dir, 0o755))
		file, err := cfg.FS.Create((&Log{cfg: cfg}).path(1), vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(bytes.Clone(b))
		must(t, errors.Join(err, file.Close()))
		l, err := Open(cfg)
		must(t, err)
		l.Skip(100)
		gaps(t, l, 100)
	})
}

func FuzzIndexPage(f *testing.F) {
	f.Add(append(make([]byte, 2*entryBytes), "\x00\x03key\x02\x01g"...), uint8(2))
	f.Fuzz(func(t *testing.T, page []byte, n uint8) {
		visited := 0
		eachEntry(page, int(n), 1, Filter{Keys: span.Prefixes([]byte("k"))}, func(Ref) bool { visited++; return true })
		if visited*entryBytes > len(page) {
			t.Fatalf("%d entries came from a page of %d bytes", visited, len(page))
		}
	})
}
