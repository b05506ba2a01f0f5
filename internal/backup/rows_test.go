package backup

import (
	"math/rand/v2"
	"testing"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

func TestAFilesFirstRowIsHeldBackUntilItsLastPiece(t *testing.T) {
	first, random := change.Block{}.Append(change.Change{TS: 1, Key: []byte("b")}).First(), rand.New(rand.NewPCG(1, 2))
	for _, cuts := range [][]string{{"", ""}, {"a", "z"}, {"", "c", "d", "e", ""}, {"a", "c", "d", "e", ""}, {"", "c", "d", "z"}} {
		between := func(i, j int) span.Span { return span.Span{Start: []byte(cuts[i]), End: []byte(cuts[j])} }
		held, pieces := firstRows{edges: map[int][]string{}}, len(cuts)-1
		for file := range 100 {
			for done, i := range random.Perm(pieces) {
				whole, last := held.loaded(between(0, pieces), piece{between(i, i+1), file}, first), done == pieces-1
				if due := held.takeDue(); whole != last || len(due) == 1 != last {
					t.Fatalf("of a file that is cut at %q, %d pieces are loaded, and %d rows are due", cuts, done+1, len(due))
				}
			}
		}
	}
}
