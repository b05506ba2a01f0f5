package txn

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangefeed/rangefeed/internal/span"
)

func TestAnIndexEqualsASortedList(t *testing.T) {
	const keys, steps = 8 * maxPageLocks, 20_000
	r := rand.New(rand.NewPCG(1, 2))
	anyKey := func() []byte { return fmt.Appendf(nil, "%04d", r.IntN(keys)) }
	var x index
	var list []*lock
	find := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(list, key, func(l *lock, key []byte) int { return bytes.Compare(l.Key, key) })
	}
	same := func(what string, got, want []*lock) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("%s has %d locks, and differs from the list's %d", what, len(got), len(want))
		}
	}
	for step := range steps {
		l := &lock{Write: Write{Key: anyKey()}}
		i, found := find(l.Key)
		if got := x.get(l.Key); found && got != list[i] || !found && got != nil {
			t.Fatalf("step %d: %s has %v", step, l.Key, got)
		}
		// The index fills and empties by turns.
		if filling := step/(steps/8)%2 == 0; filling {
			if x.insert(l) == found {
				t.Fatalf("step %d: inserting %s, which is locked: %v", step, l.Key, found)
			}
			if !found {
				list = slices.Insert(list, i, l)
			}
		} else if len(list) > 0 {
			i = min(i, len(list)-1)
			x.delete(list[i])
			list = slices.Delete(list, i, i+1)
		}
		if step%20 != 0 {
			continue
		}

		sp := span.Span{Start: anyKey()[:r.IntN(5)], End: anyKey()[:r.IntN(5)]}
		want := slices.DeleteFunc(slices.Clone(list), func(l *lock) bool { return !sp.Contains(l.Key) })
		same("ascend", slices.Collect(x.ascend(sp)), want)
		slices.Reverse(want)
		same("descend", slices.Collect(x.descend(sp)), want)
		if step%200 == 0 {
			i, _ = find(l.Key)
			right := x.cut(l.Key)
			same("the left of a cut", slices.Collect(x.ascend(span.Span{})), list[:i])
			same("the right of a cut", slices.Collect(right.ascend(span.Span{})), list[i:])
			x.join(right.pages...)
		}
		if slices.ContainsFunc(x.pages, func(p []*lock) bool { return len(p) > maxPageLocks || len(p) == 0 && len(x.pages) > 1 }) {
			t.Fatalf("step %d: a page is empty or too large", step)
		}
	}
}
