package uplink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A store that is refused stays so. This one hears notices of any age, and restarts from any memory that it has had.
func TestAChainThatWasNeverSetBackContinuesAllThatAStoreRemembers(t *testing.T) {
	for seed := range uint64(6) {
		dice := rand.New(rand.NewPCG(seed, 0))
		mark := timestamp.At(time.Unix(1_800_000_000, 0))
		chain := timeline.Chain{}.Begin(1, mark)
		records := []timeline.Chain{chain}
		var view timeline.Chain
		var saved []*pb.Memory
		m := &memory{known: &pb.Memory{}}
		for range 3 * timeline.MaxTimelines {
			switch dice.IntN(5) {
			case 0, 1:
				if seed%2 == 0 { // The other chains fill up, and forget their shortest.
					chain = chain.Trim(mark.Add(-time.Minute))
				}
				chain = chain.Begin(chain.NextID(mark, dice.Uint32()), mark)
			case 2: // A node vouches for the clock, which raises only the oracle's mark.
				mark = mark.Add(time.Duration(dice.IntN(3000)) * time.Millisecond)
			default:
				raised := mark.Add(time.Duration(dice.IntN(1500)-500) * time.Millisecond)
				mark, chain = max(mark, raised), chain.Raise(0, raised)
			}
			records = append(records, chain)
			stale := func() timeline.Chain { return records[max(0, len(records)-1-dice.IntN(1<<dice.IntN(12)))] }

			var news bool
			if view, news = mergeTimelines(view, stale()); news {
				m.hearTimelines(view)
				saved = append(saved, m.get())
			}
			if dice.IntN(30) == 0 {
				view, m.known = nil, saved[dice.IntN(len(saved))]
			}
			id, heard := m.get().Timeline, timestamp.TS(m.get().Mark)
			if !chain.Continues(id, heard) {
				t.Fatalf("with seed %d, control refuses %v", seed, m.get())
			}
			// A node that lacks the timeline catches up before it refuses.
			if lagging := stale(); lagging.Has(id) && !lagging.Continues(id, heard) {
				t.Fatalf("with seed %d, a control node that lags refuses %v", seed, m.get())
			}
		}
	}
}
