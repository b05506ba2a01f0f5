package kafka

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestABlockIsUsedAgainOnlyOnceItsRecordsHaveTheirReceipts(t *testing.T) {
	const records, inFlight = 10_000, 300
	var a arena
	var busy, quiet receipts
	busy.resume(nil, 2)
	quiet.resume(nil, 1)
	content := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%8d", i), 300) }
	blocks := map[*block]bool{}
	cut := func(i int) *kgo.Record {
		r := a.keep("topic", append(a.room(), content(i)...), 0)
		r.Partition, r.Offset, blocks[a.block] = int32(i/7%2), int64(i), true
		return r
	}
	only := cut(0)
	want := receiptOf(only)
	quiet.acknowledged(only)
	var sent []*kgo.Record
	for i := range records {
		if sent = append(sent, cut(i+1)); i < inFlight {
			continue
		}
		r := sent[i-inFlight]
		if !bytes.Equal(r.Value, content(int(r.Offset))) {
			t.Fatalf("record %d was overwritten before it was acknowledged", r.Offset)
		}
		busy.acknowledged(r)
	}
	if _, _, last := quiet.now(); last[0] != want {
		t.Errorf("the quiet topic's receipt is %v, want %v", last[0], want)
	}
	if unshared := records * len(content(0)) / arenaBytes; len(blocks) >= unshared { // Under the race detector, a pool drops some blocks.
		t.Errorf("it took %d blocks, so none was used again", len(blocks))
	}
}
