package txn

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// Writers that have gone may have left tens of thousands, and each look hashes a primary.
func TestTheTransactionsOfAnIdleWriterAreNotLookedAtInEveryTick(t *testing.T) {
	id := ID{Start: 1, Primary: "k"}
	table := &Table{byStart: map[timestamp.TS]*Holder{id.Start: {ID: id}}}
	left := &opening{start: id.Start, claims: []claim{{start: id.Start, mark: id.mark()}}}
	c := Crowd{writers: map[Writer]*share{1: {opened: []*opening{left}}}}
	looks := 0
	run := func(d time.Duration) {
		for end := c.now + d; c.now < end; {
			c.Tick(&Quota{}, c.now+20*time.Millisecond, func(uint64) *Table { looks++; return table })
		}
	}
	if run(10 * time.Second); looks > 5 || len(c.writers) != 1 {
		t.Errorf("it was looked at %d times, and %d writers are remembered", looks, len(c.writers))
	}
	table = nil
	if run(writerMemory); len(c.writers) != 0 {
		t.Error("the writer is remembered after its transaction has ended")
	}
}
