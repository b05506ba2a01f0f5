package timeline

import (
	"errors"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAChainContinuesItsOwnPastAndNoOther(t *testing.T) {
	at := func(minutes int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(minutes) * time.Minute) }
	c := Chain{}.Begin(2, at(10)).Raise(0, at(20)).Begin(3, at(20)).Raise(0, at(30))
	for _, heard := range []struct {
		what string
		id   uint64
		mark timestamp.TS
		want bool
	}{
		{"nothing", 0, 0, true},
		{"a timeline that has been dropped", 1, at(10), true},
		{"the end of a past timeline", 2, at(20), true},
		{"a later mark than this node has applied", 3, at(31), true},
		{"an original that went on after it was copied", 2, at(21), false},
		{"an original that went on for a moment", 2, at(20) + 1, false},
		{"a timeline that began in a copy", 4, at(25), false},
	} {
		if c.Continues(heard.id, heard.mark) != heard.want {
			t.Errorf("for a node that has heard of %s, want %t", heard.what, heard.want)
		}
	}
}

// A store may have been away for a whole loop of restarts.
func TestAChainContinuesTheTimelinesThatItHasForgotten(t *testing.T) {
	var c Chain
	began := func(id uint64) timestamp.TS { return timestamp.TS(0).Add(time.Duration(id) * time.Minute) }
	for id := uint64(1); id < 2*MaxTimelines; id++ {
		c = c.Begin(id, began(id)).Raise(0, began(id+1))
	}
	for id := uint64(1); id < 2*MaxTimelines; id++ {
		if !c.Continues(id, began(id)) || !c.Continues(id, began(id+1)) {
			t.Fatalf("a node that last heard of timeline %d is refused", id)
		}
	}
}

func TestIdsOfTimelinesRiseWhateverTheClockSays(t *testing.T) {
	var c Chain
	for i, seconds := range []int{0, 100, 100, 50, 200} {
		id := c.NextID(timestamp.TS(0).Add(time.Duration(seconds)*time.Second), uint32(10-i))
		if id>>32 <= c.Current()>>32 || id>>32 < uint64(seconds) {
			t.Fatalf("at %d s, %x follows %x", seconds, id, c.Current())
		}
		c = c.Begin(id, 0)
	}
}

// The copy's stores are a moment older than its control, so its timeline ends above a change that it lacks.
func TestTheOriginalChecksAPositionFromTheEndOfACopy(t *testing.T) {
	copied := Chain{}.Begin(1, at(100)).Raise(at(197), at(201))
	restored := disks{chain: copied.Begin(2, at(201)).Raise(at(300), at(304))}
	tracker := Track(restored.chain.At(clusterID, at(190)), allKeys)
	if err := tracker.LookBack(restored.sum); err != nil {
		t.Fatal(err)
	}
	p := tracker.Advance(restored.chain.At(clusterID, at(200)), change.Sum{})
	if err := restored.judge(t, p, at(400)); err != nil {
		t.Errorf("the copy refuses its own position: %v", err)
	}
	wentOn := copied.Raise(at(250), at(254))
	for _, chain := range []Chain{wentOn, wentOn.Begin(3, at(254))} {
		if err := (disks{chain: chain, changes: []timestamp.TS{at(199)}}).judge(t, p, at(400)); !errors.As(err, new(*DivergedError)) {
			t.Errorf("an original with a change that the consumer was never sent says %v", err)
		}
		if err := (disks{chain: chain}).judge(t, p, at(400)); err != nil {
			t.Errorf("an original with the same changes says %v", err)
		}
	}
	earlier := disks{chain: Chain{}.Begin(1, at(100)).Raise(at(197), at(199)).Begin(4, at(199))}
	if earlier.judge(t, p, at(400)) == nil {
		t.Error("disks from before the position accept it")
	}
}

func TestTwoHistoriesShareWhatBothHadSettled(t *testing.T) {
	at := func(seconds int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(seconds) * time.Second) }
	backup := Chain{}.Begin(10, at(100)).Raise(at(197), at(200))
	restored, wentOn := backup.Begin(40, at(200)).Raise(at(580), at(600)), backup.Raise(at(280), at(300))
	promoted := func(c Chain) Chain { return c.Inherit(Chain{}.Begin(5, at(50)), at(150), c.Current()+1) }
	for _, c := range []struct {
		own, other Chain
		want       timestamp.TS
	}{{restored, wentOn, at(197)}, {wentOn, restored, at(197)}, {restored, promoted(wentOn), at(197)}, {promoted(restored), promoted(wentOn), at(190)}} {
		if got := c.own.SharedWith(c.other); got != c.want {
			t.Errorf("%v shares %v up to %s, want %s", c.own, c.other, got, c.want)
		}
	}
}

// Nothing has been settled since second 100. The copy starts at 160, and is accepted at 200.
func TestAfterAnAcceptedCopyEvidenceMustReachTheSettledTimestamp(t *testing.T) {
	at := func(seconds int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(seconds) * time.Second) }
	before := Chain{}.Begin(1, at(1)).Raise(at(100), at(160))
	waiting := before.Begin(2, at(160)).Raise(0, at(200))
	after := waiting.Begin(3, at(200))
	for name, tc := range map[string]struct {
		heard    Chain
		from, ts int
		loss     *pb.Loss
		refused  bool
	}{
		"a feed from before then":       {before, 100, 150, &pb.Loss{OfCopy: true}, false},
		"a feed that began later":       {before, 140, 150, &pb.Loss{OfCopy: true}, true},
		"one that has gone on since":    {waiting, 140, 190, &pb.Loss{OfCopy: true}, false},
		"one that began after the loss": {after, 140, 150, &pb.Loss{OfCopy: true}, false},
		"another kind of loss":          {before, 140, 150, &pb.Loss{}, false},
	} {
		tc.loss.Id, tc.loss.Until = LossID(3), uint64(at(200))
		p := tc.heard.At(clusterID, at(tc.ts))
		p.Keys, p.Older, p.Newer = allKeys, Window{From: at(tc.from)}, Window{From: at(145)}
		window, err := Cluster{ID: clusterID, Timelines: after, Lineage: Lineage{}.Lose(tc.loss, 0), Now: at(300)}.Judge(p)
		if refused := errors.As(err, new(*UncheckedError)); refused != tc.refused || !refused && (window == nil || *window != p.Older) {
			t.Errorf("%s: the verdict is %v, and the stores are to count %+v", name, err, window)
		}
	}
}

func TestAFeedThatIsResumedAmidAnOutageKeepsItsEvidenceFromTheSettledTimestamp(t *testing.T) {
	at := func(seconds int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(seconds) * time.Second) }
	d := disks{chain: Chain{}.Begin(1, at(1)).Raise(at(100), at(160)), changes: []timestamp.TS{at(90), at(110)}}
	tracker := Track(d.chain.At(clusterID, at(80)), allKeys)
	sum, err := d.sum(at(80), at(150))
	err = errors.Join(err, tracker.LookBack(d.sum))
	tracker.Advance(d.chain.At(clusterID, at(150)), sum)
	if p, shortened := tracker.Shorten(d.sum); errors.Join(err, shortened) != nil || p.Older.From != at(100) || p.Older.Sum.Count != 1 {
		t.Errorf("the evidence is %+v: %v", p.Older, errors.Join(err, shortened))
	}
}

// Second 100 was settled, but only the commits up to second 50 rest on writes that control had counted.
func TestAfterAnAcceptedCopyNoPositionRestsOnUncountedWrites(t *testing.T) {
	at := func(seconds int) timestamp.TS { return timestamp.TS(0).Add(time.Duration(seconds) * time.Second) }
	before := Chain{}.Begin(1, at(1)).Raise(at(100), at(160))
	after := before.Begin(2, at(160)).UnsettleAbove(at(50))
	loss := &pb.Loss{Id: LossID(2), Until: uint64(at(160)), OfCopy: true}
	if after.Settled() != at(100) || before.Settled() != at(100) {
		t.Errorf("the chain that was settled up to %s now is up to %s", before.Settled(), after.Settled())
	}
	for name, c := range map[string]struct {
		heard            Chain
		from, ts         int
		refused, counted bool
	}{
		"a counted position":               {before, 45, 50, false, false},
		"one whose evidence goes so far":   {before, 49, 53, false, true},
		"a settled one":                    {before, 70, 75, true, false},
		"an unsettled one":                 {before, 100, 150, true, false},
		"one that was read after the loss": {after, 70, 75, false, true},
	} {
		p := c.heard.At(clusterID, at(c.ts))
		p.Keys, p.Settled, p.Older, p.Newer = allKeys, min(p.Settled, at(c.from)), Window{From: at(c.from)}, Window{From: p.TS}
		window, err := Cluster{ID: clusterID, Timelines: after, Lineage: Lineage{}.Lose(loss, 0), Now: at(300)}.Judge(p)
		if errors.As(err, new(*UncheckedError)) != c.refused || !c.refused && err != nil || (window != nil) != c.counted {
			t.Errorf("%s: the verdict is %v, and the stores are to count %v", name, err, window)
		}
	}
}
