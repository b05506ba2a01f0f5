package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func describeAll(d *Directory) string {
	text := fmt.Sprintln(d.Len(), d.Holes(), d.Leaderless(), d.Copysets())
	for r := range d.Overlapping(span.Span{}) {
		text += fmt.Sprintln(r.Id, string(r.Start), string(r.End), r.Version, r.Voters, r.Leader, r.Term, r.Led, r.Bytes, r.Rate, r.Changed.Unix())
	}
	for id := range uint64(8) {
		s := d.Store(id)
		var ids []uint64
		for _, r := range s.Ranges {
			ids = append(ids, r.Id)
		}
		slices.Sort(ids)
		text += fmt.Sprintln(ids, s.Bytes, s.Leaders, s.Rate)
	}
	return text
}

func TestAMirrorEqualsItsDirectoryWhateverHappensBetweenTwoLooks(t *testing.T) {
	t.Parallel()
	random, d, mirror := rand.New(rand.NewPCG(1, 2)), New(), New()
	for step := range uint64(30_000) {
		start, first := random.IntN(60), 1+random.Uint64N(4)
		r := &pb.Range{Id: 1 + random.Uint64N(3000), Start: []byte{byte(start)}, End: []byte{byte(start + 1 + random.IntN(3))}, Version: step}
		for i := range uint64(Replicas) {
			r.Voters = append(r.Voters, pb.ReplicaID(1, first+i))
		}
		if known := d.Locate(r.Start); known != nil && random.IntN(2) == 0 {
			r = known.Range
		} else if known != nil && random.IntN(2) == 0 {
			r.Id = known.Id
		}
		d.Report(&pb.RangeState{Range: r, Leader: pb.StoreOf(r.Voters[random.IntN(Replicas)]), Term: step, Bytes: step, RequestsPerSecond: uint32(start)}, time.Unix(int64(step), 0))
		switch {
		case step%1000 == 999:
			d.DropAll(first)
		case step == 5000:
			*d = *New()
		}
		if neglected := step > 10_000 && step < 20_000; !neglected && random.IntN(20) == 0 {
			if mirror.Mirror(d.TakeChanges()); describeAll(mirror) != describeAll(d) {
				t.Fatalf("after step %d the mirror has\n%s\nand the directory\n%s", step, describeAll(mirror), describeAll(d))
			}
		}
		if len(d.changed) > 2*d.Len()+1100 {
			t.Fatalf("%d changes are kept for %d ranges", len(d.changed), d.Len())
		}
	}
}
