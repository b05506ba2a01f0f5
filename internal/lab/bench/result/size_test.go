package result

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/workload"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// The records here are as long as their limits allow, and as hard to compress as real ones.
func TestResultFilesOfAFullSizeRunStayUnderAMegabyte(t *testing.T) {
	plan := testPlan
	plan.Seconds, plan.Rate, plan.Generators, plan.MaxSamples = 600, 250_000, 32, FileSamples
	r := rand.New(rand.NewPCG(1, 1))
	marks := func(n int) (marks []Mark) {
		for i := range Micros(n) {
			at := i*600*Second/Micros(n) + Micros(r.IntN(10_000))
			marks = append(marks, Mark{at + Micros(r.IntN(50_000)), tsAt(at) + timestamp.TS(r.IntN(1000))})
		}
		return marks
	}
	part := func(sampledKeys int) (*Part, *Ledger) {
		p, l := &Part{Plan: plan}, NewLedger(plan)
		for _, m := range marks(600 * 20) {
			p.Probes = append(p.Probes, Probe{m.At, m.At + Micros(r.IntN(5000)), m.TS})
		}
		for _, m := range marks(600 * 3) {
			l.add(m.TS.Time().Unix(), Total{byte(r.IntN(3)), r.Uint64N(1e6), r.Uint64(), m.TS})
		}
		for _, m := range marks(sampledKeys) {
			l.Histories[fmt.Sprintf("%s/%014d.ab.%d", workload.Key(workload.Tracks, r.Uint64()), m.At*1000, r.IntN(32))] = []Version{{m.TS, r.Uint32()}}
		}
		return p, l
	}
	writer, ledger := part(sampledWrites / 32)
	writer.Writers = []*Writer{{Ledger: ledger}}
	for _, m := range marks(FileSamples) {
		writer.Writers[0].Acks = append(writer.Writers[0].Acks, Ack{m.At, Micros(r.IntN(50_000)), m.TS})
	}
	reader, ledger := part(sampledWrites)
	reader.Consumers = []*Consumer{{Ledger: ledger, Checkpoints: marks(FileSamples), Arrivals: marks(FileSamples / 2)}}
	for _, p := range []*Part{writer, reader} {
		var file bytes.Buffer
		if err := p.Write(&file); err != nil || file.Len() >= 1e6 {
			t.Errorf("%d bytes, %v", file.Len(), err)
		}
	}
}
