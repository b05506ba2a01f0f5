package sequence

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestBallotsAreFoundByNameThoughTheirHashesCollide(t *testing.T) {
	table := newBallots()
	all := make([]*ballot, 1000)
	for i := range all {
		all[i] = &ballot{name: Name{Start: timestamp.TS(i / 2), Digest: [16]byte{byte(i % 2)}}, hash: uint64(i / 10 * 37)}
		table.insert(all[i])
	}
	for i := 0; i < len(all); i += 3 {
		table.remove(all[i])
	}
	for i, b := range all {
		want := b
		if i%3 == 0 {
			want = nil
		}
		if got := table.find(b.name, b.hash); got != want {
			t.Fatalf("for ballot %d, the table has %+v", i, got)
		}
	}
}
