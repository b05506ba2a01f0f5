package sequence

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A promptOffice has every round confirmed at once.
type promptOffice struct{ last timestamp.TS }

func (*promptOffice) WantRound() uint64 { return 1 }
func (*promptOffice) Confirmed() uint64 { return 1 }
func (o *promptOffice) Take(count uint32) (timestamp.TS, bool) {
	o.last += timestamp.TS(count)
	return o.last, true
}

// A promptLog has every batch durable at once.
type promptLog struct {
	office  *promptOffice
	batches uint64
}

func (*promptLog) Terms() Terms                { return Terms{Logs: true, Complete: true} }
func (l *promptLog) Begin() timestamp.TS       { return l.office.last }
func (*promptLog) End(timestamp.TS)            {}
func (l *promptLog) Append(*Batch) uint64      { l.batches++; return l.batches }
func (l *promptLog) Durable() uint64           { return l.batches }
func (*promptLog) Publish(*Batch)              {}
func (*promptLog) Ask([]Name, func([]Verdict)) {}

// BenchmarkTally times the oracle's one goroutine, with 400 stores whose messages each have 26 votes, as at 250,000 commits a second.
func BenchmarkTally(b *testing.B) {
	b.Run("unlogged", func(b *testing.B) { benchmarkTally(b, 0) })
	b.Run("logged", func(b *testing.B) { benchmarkTally(b, 1<<28) })
}

func benchmarkTally(b *testing.B, serial uint64) {
	const stores, own = 400, 13
	office := &promptOffice{last: 1 << 60}
	q := NewSequencer[int](office)
	q.Log = &promptLog{office: office}
	for s := range stores {
		q.Open(s)
	}
	m, sent, stamps := &Up{Votes: make([]Vote, 2*own)}, 0, 0
	for b.Loop() {
		m.Mark++
		now := time.Duration(m.Mark) * batchGap(stores)
		for s := range stores {
			for i := range m.Votes {
				k := sent/stores + i/2
				owner := (s + i%2*(1+k*31%(stores-1))) % stores
				m.Votes[i] = Vote{Part: Part{Name: Name{Start: timestamp.TS(1 + k*stores + owner)}, Index: uint8(i % 2), Count: 2}, Mark: m.Mark, Serial: serial}
			}
			if err := q.Hear(s, m, now); err != nil {
				b.Fatal(err)
			}
		}
		q.Step(now, func(_ int, m *Down) {
			for _, a := range m.Answers {
				stamps += int(min(a.Commit, 1))
			}
		})
		if sent += stores * own; stamps != 2*sent {
			b.Fatalf("%d transactions got %d stamps", sent, stamps)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(sent), "ns/commit")
}
