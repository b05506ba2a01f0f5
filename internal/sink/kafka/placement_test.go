package kafka

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/client"
)

func TestEachPartitionOfATopicHasOneWriterAndSomeKeys(t *testing.T) {
	t.Parallel()
	for writers := uint32(2); writers <= 5; writers++ {
		for count := writers; count <= 12; count++ {
			used := map[int32]bool{}
			for i := range 1000 {
				key, writer := fmt.Append(nil, "key/", i), client.Partition{Of: writers}
				for !writer.Contains(key) {
					writer.Index++
				}
				p := ownPartition(key, writer, int(count))
				byHash := client.Partition{Index: uint32(p), Of: count}
				if used[p] = true; uint32(p) >= count || uint32(p)%writers != writer.Index || count%writers == 0 && !byHash.Contains(key) {
					t.Fatalf("writer %v puts %s into partition %d of %d", writer, key, p, count)
				}
			}
			if len(used) != int(count) {
				t.Errorf("%d writers use %d of %d partitions", writers, len(used), count)
			}
		}
	}
}
