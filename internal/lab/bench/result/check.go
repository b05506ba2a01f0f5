package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A BrokenError says that a run broke one of the feed's promises.
type BrokenError struct {
	Consumer, Reason string
}

func (e *BrokenError) Error() string {
	return fmt.Sprintf("a promise was broken to consumer %s, so this run has no figures: %s", e.Consumer, e.Reason)
}

// A Verdict says how much was checked, and found in order.
type Verdict struct {
	Changes   uint64 `json:"changes"`
	Intervals int    `json:"intervals"`
	Keys      int    `json:"sampled_keys"`
	Consumers int    `json:"consumers"`
	// Behind names each consumer whose last checkpoint does not cover every
	// commit. The rest of its feed is unchecked, and that lag infinite.
	Behind []string `json:"behind,omitempty"`
	// Unfinished counts the transactions whose outcome the writers never learnt.
	// The history is checked only up to when the first of them began.
	Unfinished int `json:"unfinished,omitempty"`
	// CutShort lists the generators whose record is a draft, or is missing. From where the first of them
	// ends, the check is only that all which was recorded has arrived, and the rates lack their share.
	CutShort []int `json:"cut_short,omitempty"`
}

// check compares each consumer's account with the writers'.
func check(plan Plan, writers []*Writer, consumers [][]piece) (Verdict, error) {
	written := NewLedger(plan)
	certain, unfinished := timestamp.Max, 0
	var cutShort []int
	for _, w := range writers {
		written.Absorb(w.Ledger)
		if w.Draft {
			cutShort = append(cutShort, w.Generator)
		}
		if w.Unfinished > 0 || w.Draft {
			certain, unfinished = min(certain, w.CertainUpTo), unfinished+w.Unfinished
		}
	}
	for _, versions := range written.Histories {
		slices.SortFunc(versions, func(a, b Version) int { return cmp.Compare(a.TS, b.TS) })
	}
	v := Verdict{Changes: written.Count(), Intervals: len(written.Intervals), Keys: len(written.Histories), Consumers: len(consumers), Unfinished: unfinished}
	v.CutShort = slices.Compact(slices.Sorted(slices.Values(cutShort)))
	for _, pieces := range consumers {
		name, covered, problem := pieces[0].Name, timestamp.Max, "it stopped too soon"
		read := NewLedger(plan)
		for _, p := range pieces {
			if p.Broken != "" {
				return v, &BrokenError{name, p.Broken}
			}
			read.Absorb(p.Ledger)
			covered, problem = min(covered, p.Checkpoints[len(p.Checkpoints)-1].TS), cmp.Or(p.Problem, problem)
		}
		c := comparison{written, read, pieces[0].Table, covered, certain}
		if reason := cmp.Or(c.histories(), c.intervals()); reason != "" {
			return v, &BrokenError{name, reason}
		}
		if covered < written.Last() {
			v.Behind = append(v.Behind, name+": "+problem)
		}
	}
	return v, nil
}

type comparison struct {
	written, read *Ledger
	table         string
	covered       timestamp.TS // The consumer's last checkpoint.
	certain       timestamp.TS // The writers know of every commit up to here.
}

func (c comparison) owed(table byte) bool { return c.table == "" || c.table[0] == table }

func (c comparison) intervals() string {
	for _, second := range keysOfBoth(c.written.Intervals, c.read.Intervals) {
		certain := second < c.certain.Time().Unix()
		for _, t := range slices.Concat(c.written.Intervals[second], c.read.Intervals[second]) {
			want, got := Total{Table: t.Table}, c.read.total(second, t.Table)
			if c.owed(t.Table) {
				want = c.written.total(second, t.Table)
			}
			if got == want || want.Last > c.covered && got.Count < want.Count || !certain && (got.Count > want.Count || want.Last > c.covered) {
				continue
			}
			promise := "nothing else"
			if got.Count <= want.Count {
				promise = "complete"
			}
			return fmt.Sprintf("%s: in the second from %s, %d changes with digest %016x were committed to keys that begin with %q, and %d with digest %016x arrived",
				promise, time.Unix(second, 0).UTC().Format(time.RFC3339), want.Count, want.Digest, t.Table, got.Count, got.Digest)
		}
	}
	return ""
}

func (c comparison) histories() string {
	for _, key := range keysOfBoth(c.written.Histories, c.read.Histories) {
		want, got := c.written.Histories[key], c.read.Histories[key]
		if key == "" || !c.owed(key[0]) {
			want = nil
		}
		for i, v := range got {
			if v.TS > c.certain {
				break
			}
			switch at := slices.IndexFunc(want[min(i, len(want)):], func(w Version) bool { return w.TS == v.TS }); {
			case at < 0:
				return fmt.Sprintf("nothing else: %q at %s arrived twice, or was never committed", key, v.TS)
			case at > 0:
				return fmt.Sprintf("ordered: %q at %s arrived without the version at %s before it", key, v.TS, want[i].TS)
			case v != want[i]:
				return fmt.Sprintf("complete: %q at %s arrived with other bytes than were written", key, v.TS)
			}
		}
		for i, v := range want {
			if v.TS <= c.covered && !slices.Contains(got[min(i, len(got)):], v) {
				return fmt.Sprintf("a checkpoint is complete: checkpoint %s came without %q at %s", c.covered, key, v.TS)
			}
		}
	}
	return ""
}

func keysOfBoth[K cmp.Ordered, V any](a, b map[K]V) []K {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(keys)
	return slices.Compact(keys)
}
