package clients

import (
	"context"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// BulkKind is the kind under which bulk transactions are recorded.
	BulkKind = "bulk"

	// Bulk keys are many and equally likely, so transactions seldom meet. They lie
	// in blocks, which begin as ranges, and the largest has 150 times the smallest's keys.
	bulkBlocks       = 300
	largestBlockKeys = 9000
	bulkTick         = 2 * time.Millisecond
	// A block may have so many transactions open, and as many more as it is offered
	// in maxBacklog. The rest are shed. With one bound for all, a range without a
	// leader would soon take the load off every other.
	minOpenPerBlock = 2
	maxBacklog      = 200 * time.Millisecond
)

// keysBefore[b] counts the keys of the blocks before b.
var keysBefore = func() (sums [bulkBlocks + 1]int) {
	const stride = 77 // Coprime with bulkBlocks: it puts large blocks beside small ones.
	for b := range bulkBlocks {
		sums[b+1] = sums[b] + 2*largestBlockKeys/(b*stride%bulkBlocks+2)
	}
	return sums
}()

func blockKeys(block int) int { return keysBefore[block+1] - keysBefore[block] }

// anyBlock draws the block of a random key.
func anyBlock(dice *rand.Rand) int {
	return sort.SearchInts(keysBefore[:], 1+dice.IntN(keysBefore[bulkBlocks])) - 1
}

func (k keyspace) bulkKey(block, i int) string { return k.key("bulk/%03d/%04d", block, i) }

// bulkBoundary returns the start or the middle of a block, mostly a busy one.
func (k keyspace) bulkBoundary(dice *rand.Rand) string {
	block := anyBlock(dice)
	return k.bulkKey(block, pick(dice, 0, blockKeys(block)/2))
}

// spreadBulk makes each block a range.
func (w *Workload) spreadBulk(ctx context.Context, dice *rand.Rand) error {
	var keys []string
	for block := range bulkBlocks {
		keys = append(keys, w.keys.bulkKey(block, 0))
	}
	return w.ask(ctx, pick(dice, w.cfg.Control...), "/v1/ranges/split", map[string]any{"keys_base64": asBytes(keys), "scatter": true}, nil)
}

// offerBulk starts transactions by the clock, however the earlier ones fare, until
// ctx ends. It returns when they have all ended.
func (w *Workload) offerBulk(ctx context.Context, dice *rand.Rand) {
	var open sync.WaitGroup
	defer open.Wait()
	var slots [bulkBlocks]chan struct{}
	for block := range slots {
		share := float64(blockKeys(block)) / float64(keysBefore[bulkBlocks])
		slots[block] = make(chan struct{}, minOpenPerBlock+int(share*float64(w.cfg.Bulk)*maxBacklog.Seconds()))
	}
	for began, offered := w.Now(), 0; sleep.For(ctx, bulkTick); {
		for due := int((w.Now() - began).Seconds() * float64(w.cfg.Bulk)); offered < due; offered++ {
			block := anyBlock(dice)
			select {
			case slots[block] <- struct{}{}:
			default:
				continue
			}
			mutations := w.bulkMutations(dice, block)
			open.Go(func() {
				call, cancel := context.WithTimeout(w.life, callTimeout)
				defer cancel()
				w.write(call, BulkKind, mutations...)
				<-slots[block]
			})
		}
	}
}

// bulkMutations mostly keeps to one block. Some keys lie elsewhere, so that a
// primary and its secondaries can fail apart.
func (w *Workload) bulkMutations(dice *rand.Rand, home int) []mutation {
	block := home
	key := func(dice *rand.Rand) string {
		key := w.keys.bulkKey(block, dice.IntN(blockKeys(block)))
		if block = home; oneIn(dice, 2) {
			block = anyBlock(dice)
		}
		return key
	}
	return w.sizedMutations(dice, pick(dice, 1, 1, 2, 3), key, 0, 0, 0, 200)
}

// scanBulk reads a hundred keys that are being written.
func (w *Workload) scanBulk(ctx context.Context, dice *rand.Rand) {
	block := anyBlock(dice)
	w.scan(ctx, w.keys.under("bulk/%03d/%02d", block, dice.IntN(blockKeys(block))/100))
}
