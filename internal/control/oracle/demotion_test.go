package oracle

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestNoSequencedCommitIsStampedAboveTheFinalTimestamp(t *testing.T) {
	o := New(Config{Quorum: startQuorum(t)})
	// So close to the mark, timestamps are consecutive whatever the time.
	floor := timestamp.At(time.Now())
	for _, c := range []struct {
		final       timestamp.TS
		count, want int
	}{{0, 11, 11}, {floor + 10, 10, 10}, {floor + 10, 11, 10}, {floor, 1, 0}} {
		o.final.Store(uint64(c.final))
		holder := newTerm(o, 1, newClock(floor, floor+100, 0))
		holder.confirmed, holder.confirmedAt, holder.depose = 1<<62, time.Now().Add(time.Hour), func(error) {}
		q := sequence.NewSequencer[int](office{holder})
		q.Log = holder.openLog()
		q.Open(0)
		votes := &sequence.Up{Votes: make([]sequence.Vote, c.count)}
		for i := range votes.Votes {
			votes.Votes[i].Part = sequence.Part{Name: sequence.Name{Start: timestamp.TS(i + 1)}, Count: 1}
		}
		if err := q.Hear(0, votes, 0); err != nil {
			t.Fatal(err)
		}
		var answers, stamps int
		q.Step(time.Second, func(_ int, m *sequence.Down) {
			for _, a := range m.Answers {
				if answers++; a.Commit != 0 {
					stamps++
				}
				if c.final != 0 && a.Commit > c.final {
					t.Errorf("with the final timestamp %d, a transaction is stamped %d", c.final, a.Commit)
				}
			}
		})
		if answers != c.count || stamps != c.want {
			t.Errorf("with the final timestamp %d, %d votes after %d get %d answers and %d stamps, want %d stamps", c.final, c.count, floor, answers, stamps, c.want)
		}
	}
}
