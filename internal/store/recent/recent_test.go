package recent

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

type part struct {
	span span.Span
	tail Tail
}

func byKey(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) }

// The twin is a list of every change. Timestamps rise for each key, but not across keys.
func TestAnAnswerIsExactOrAbsentThroughSplitsMergesLoadsAndForgetting(t *testing.T) {
	var answered, declined int
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		// With ample room, and no replica loaded again, it must always answer.
		ample := seed%3 == 0
		limits := Limits{Segments: 1 + rng.IntN(20), SegmentBytes: 200, Age: 300}
		if ample {
			limits = Limits{Segments: 1000, SegmentBytes: 1000, Age: time.Hour}
		}
		l, parts := NewLog(limits), []part{{}}
		var all []change.Change
		var latest [16]timestamp.TS
		for now := range timestamp.TS(1000) {
			l.Tick(time.Duration(now))
			key := []byte{byte(rng.IntN(len(latest)))}
			i := slices.IndexFunc(parts, func(p part) bool { return p.span.Contains(key) })
			p := &parts[i]
			switch n := rng.IntN(100); {
			case n < 60:
				latest[key[0]] = max(latest[key[0]]+1, now-min(now, timestamp.TS(rng.IntN(30))))
				c := change.Change{TS: latest[key[0]], Key: key, Value: bytes.Repeat(key, rng.IntN(1+rng.IntN(90)))}
				c.Delete = len(c.Value) == 0
				p.tail, all = l.Add(p.tail, c), append(all, c)
			case n < 65 && key[0] > 0 && !bytes.Equal(key, p.span.Start):
				right := part{span.Span{Start: key, End: p.span.End}, p.tail}
				p.span.End = key
				parts = slices.Insert(parts, i+1, right)
			case n < 70 && i+1 < len(parts):
				right := parts[i+1]
				p.span.End, p.tail = right.span.End, l.Merge(p.tail, right.tail, right.span.Start)
				parts = slices.Delete(parts, i+1, i+2)
			case n == 70 && !ample:
				p.tail = Unknown(slices.Max(latest[:]))
			default:
				from := now - min(now, timestamp.TS(rng.IntN(1+rng.IntN(300))))
				records, _, complete := l.Since(p.tail, Query{Span: p.span, From: from, MaxBytes: math.MaxInt})
				if !complete && !ample {
					declined++
					continue
				}
				var got, want []change.Change
				for _, r := range records {
					got = append(got, r.Change())
				}
				for _, c := range all {
					if c.TS > from && p.span.Contains(c.Key) {
						want = append(want, c)
					}
				}
				slices.SortStableFunc(got, byKey)
				slices.SortStableFunc(want, byKey)
				same := func(a, b change.Change) bool {
					return a.TS == b.TS && a.Delete == b.Delete && bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
				}
				if !complete || !slices.EqualFunc(got, want, same) {
					t.Fatalf("seed %d: %v above %d has %v, complete %v; want %v", seed, p.span, from, got, complete, want)
				}
				answered++
			}
			if l.Bytes() > limits.Segments*limits.SegmentBytes {
				t.Fatalf("seed %d: the log takes %d bytes", seed, l.Bytes())
			}
		}
	}
	if min(answered, declined) < 10_000 {
		t.Fatalf("%d were answered and %d declined", answered, declined)
	}
}

func TestAnIdleLogFreesEverythingAndAWalkStopsAtItsLimit(t *testing.T) {
	l := NewLog(Limits{Segments: 100, SegmentBytes: 1000, Age: time.Second})
	var tail Tail
	for ts := range timestamp.TS(1000) {
		tail = l.Add(tail, change.Change{TS: ts + 1, Key: []byte("k")})
	}
	if _, read, complete := l.Since(tail, Query{MaxBytes: 500}); complete || read > 600 {
		t.Fatalf("it read %d bytes, complete %v", read, complete)
	}
	l.Tick(2 * time.Second)
	_, _, old := l.Since(tail, Query{From: 999, MaxBytes: 500})
	_, _, current := l.Since(tail, Query{From: 1000, MaxBytes: 500})
	if l.Bytes() != 0 || old || !current {
		t.Fatalf("it takes %d bytes, and answers %v and %v", l.Bytes(), old, current)
	}
}

func BenchmarkLog(b *testing.B) {
	l := NewLog(Limits{Segments: 256, SegmentBytes: 256 << 10, Age: time.Hour})
	tails := make([]Tail, 1000)
	c := change.Change{Key: fmt.Appendf(nil, "load/%012d", 1), Value: make([]byte, 250)}
	add := func() {
		c.TS++
		tail := &tails[int(c.TS)%len(tails)]
		*tail = l.Add(*tail, c)
	}
	for range 1 << 18 {
		add()
	}
	b.Run("add a change", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			add()
		}
	})
	b.Run("find a range's last 100", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if found, _, _ := l.Since(tails[i%len(tails)], Query{From: c.TS - 100_000, MaxBytes: 1 << 20}); len(found) != 100 {
				b.Fatal(len(found))
			}
		}
	})
}
