package join

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// The load of the benchmark. Each commit has two parts of one change, and one in a hundred is dropped.
const (
	benchStores, benchCommits = 400, 250_000
	benchPeriod               = 20 * time.Millisecond
	benchPeriods              = 200
	// A part is decided two periods after it was sent, and its store sends the commit a second later.
	decidedAfter, arrivesAfter = 2, 50
)

// A period is what a capture node gets in 20 ms, as it comes from the network.
type period struct {
	frames   [benchStores][]byte
	batch    []byte
	arrivals [benchStores]change.Block
}

type level timestamp.TS

func (l level) Checkpoint() timestamp.TS        { return timestamp.TS(l) }
func (l level) Resolved(span.Span) timestamp.TS { return timestamp.TS(l) }
func (level) Unvouched() timestamp.TS           { return 0 }

func fenceOf(period int) timestamp.TS { return epoch.Add(time.Duration(period) * benchPeriod) }

func makePeriods(shards uint32) []period {
	draw, shard, value := rand.New(rand.NewPCG(1, 2)), change.Partition{Of: shards}, make([]byte, 100)
	periods, serials := make([]period, benchPeriods+arrivesAfter), [benchStores]uint64{}
	for p := range benchPeriods {
		var frames [benchStores]pb.PartsFrame
		b := sequence.Batch{After: fenceOf(p), Fence: fenceOf(p + 1), Complete: true}
		for i := range benchCommits / int(time.Second/benchPeriod) {
			commit, dropped := b.Fence-timestamp.TS(benchCommits-i), draw.IntN(100) == 0
			var parts []sequence.Serial
			for range 2 {
				store := min(draw.IntN(benchStores), draw.IntN(2*benchStores)) // Some stores are three times as busy as others.
				f, c := &frames[store], change.Change{Key: fmt.Appendf(nil, "account/%016x", draw.Uint64()), Value: value}
				if serials[store]++; f.First == 0 {
					f.Incarnation, f.First = 1, serials[store]
				}
				before := len(f.Changes)
				if shard.Contains(c.Key) {
					f.Changes = change.Block(f.Changes).Append(c)
					if c.TS = commit; !dropped {
						periods[p+arrivesAfter].arrivals[store] = periods[p+arrivesAfter].arrivals[store].Append(c)
					}
				}
				f.Sizes = append(f.Sizes, uint32(len(f.Changes)-before))
				parts = append(parts, sequence.Serial{Store: uint64(store), Incarnation: 1, Number: serials[store]})
			}
			if !dropped {
				b.Add(sequence.Name{}, commit, parts)
			}
		}
		for store := range frames {
			periods[p].frames[store], _ = proto.Marshal(&frames[store])
		}
		sent := b.Proto()
		sent.Names = nil
		periods[p+decidedAfter].batch, _ = proto.Marshal(sent)
	}
	return periods
}

// BenchmarkFullLoad reports the cores that one node's join takes at 250,000 commits a second from 400 stores. That is
// 750,000 decisions and parts a second, however many shards there are. It includes decoding and the comparison.
func BenchmarkFullLoad(b *testing.B) {
	for _, shards := range []uint32{1, 6, 1000} {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			periods, held := makePeriods(shards), 0
			for b.Loop() {
				c := New(plenty)
				c.Batch(&sequence.Batch{Fence: epoch, Complete: true})
				for p := range periods {
					takePeriod(b, c, &periods[p])
					step, err := c.Advance(level(fenceOf(max(p-arrivesAfter, 0))), false)
					if err != nil || step.Hold != HoldLog {
						b.Fatal(step.Hold, err)
					}
					held = max(held, c.Bytes())
				}
			}
			took := b.Elapsed().Seconds() / float64(b.N) / (benchPeriods * benchPeriod).Seconds()
			b.ReportMetric(took, "cores")
			b.ReportMetric(took*1e9/(3*benchCommits), "ns/record")
			b.ReportMetric(float64(held>>20), "MiB")
		})
	}
}

func takePeriod(b *testing.B, c *Core, p *period) {
	for store, encoded := range p.frames {
		var m pb.PartsFrame
		if err := proto.Unmarshal(encoded, &m); err != nil {
			b.Fatal(err)
		}
		if frame, err := ReadFrame(uint64(store), &m); err == nil {
			c.Parts(frame)
		}
		if err := c.Arrived(p.arrivals[store]); err != nil {
			b.Fatal(err)
		}
	}
	var m pb.DecisionBatch
	if err := proto.Unmarshal(p.batch, &m); err != nil {
		b.Fatal(err)
	}
	if batch, err := sequence.BatchOf(&m); err == nil { // The first and last periods have none.
		c.Batch(batch)
	}
}
