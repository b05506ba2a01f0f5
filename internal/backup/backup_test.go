package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAManifestWaitsUntilItsTimestampIsSettledInItsOwnTimeline(t *testing.T) {
	begun := timeline.Chain{}.Begin(1, 0).Raise(5, 20)
	settled := begun.Raise(10, 30)
	for name, c := range map[string]struct {
		now  timeline.Chain
		want string
	}{
		"not yet settled":              {begun, "wait"},
		"settled":                      {settled, "write"},
		"a restart before that":        {begun.Begin(2, 20).Raise(40, 50), "refuse"},
		"just after a later restart":   {settled.Begin(2, 30), "wait"},
		"all ranges have worked since": {settled.Begin(2, 30).Raise(40, 50), "write"},
		"old stores were accepted":     {settled.Unsettle().Begin(2, 30).Raise(40, 50), "refuse"},
		"control was set back":         {timeline.Chain{}.Begin(3, 0).Raise(40, 50), "refuse"},
	} {
		got := "write"
		if err := checkDurable(&pb.ArchiveOrigin{Ts: 10, Timelines: begun}, c.now, nil); isRefusal(err) {
			got = "refuse"
		} else if err != nil {
			got = "wait"
		}
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
	recovered := &pb.Lineage{Losses: []*pb.Loss{{Until: 30, OfRanges: true}}}
	if err := checkDurable(&pb.ArchiveOrigin{Ts: 10, Timelines: begun}, settled.Begin(2, 30).Raise(40, 50), recovered); !isRefusal(err) {
		t.Errorf("a backup that has waited through a recovery of ranges got %v", err)
	}
}

// The pages of the directory are read at different moments, so the ranges may be anything.
func TestEachKeyIsAssignedOnceWhateverTheRangesAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	bound := func() []byte { return []byte{byte(random.IntN(9))}[:min(random.IntN(5), 1)] }
	for range 2000 {
		ranges := make([]client.RangeStatus, 1+random.IntN(5))
		for i := range ranges {
			ranges[i] = client.RangeStatus{Start: bound(), End: bound(), Leader: random.Uint64N(3)}
		}
		whole := span.Span{Start: bound(), End: bound()}
		queues := assign([]piece{{span: whole}}, ranges)
		for k := range byte(10) {
			var found []span.Span
			for _, queue := range queues {
				for _, p := range queue {
					if p.span.Contains([]byte{k}) {
						found = append(found, p.span)
					}
				}
			}
			if len(found) > 1 || whole.Contains([]byte{k}) != (len(found) == 1) {
				t.Fatalf("of %s, key %d is in %s", whole, k, fmt.Sprint(found))
			}
		}
	}
}
