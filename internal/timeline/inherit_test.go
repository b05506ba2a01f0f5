package timeline

import (
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAClusterInheritsTheLossesInTheHistoryThatItIsGiven(t *testing.T) {
	parent := Lineage{&pb.Lineage{Ancestors: []*pb.Ancestor{{ClusterId: 1, Copied: true}}, SinksUnknownUntil: 15, Losses: []*pb.Loss{
		{Id: "before", From: 1, Until: 10}, {Id: "within", From: 5, Until: 15}, {Id: "after", From: 20, Until: 30},
	}}}
	child := Lineage{}.Inherit(parent.Heritage(10, 20)).Descend(&pb.Ancestor{ClusterId: 2}, 3)
	if losses := child.Unaccepted(0, timestamp.Max, nil); len(losses) != 1 || losses[0].Id != "within" {
		t.Errorf("it has the losses %v", losses)
	}
	if !child.DescendsFrom(1) || child.CopiedFrom(1) || child.Parent().ClusterId != 2 || child.SinksUnknownUntil != 15 {
		t.Errorf("its lineage is %v", child)
	}
}

func TestAClusterThatAnEarlierReleaseRestoredKnowsThatItLacksTheSinksRecord(t *testing.T) {
	restored := timestamp.TS(0).Add(time.Hour)
	earlier := Lineage{}.Descend(&pb.Ancestor{ClusterId: 1, NextTimeline: Chain{}.NextID(restored, 7)}, 2)
	switchover := &pb.Ancestor{ClusterId: 2, BackupTs: 1, NextTimeline: Chain{}.NextID(restored.Add(time.Hour), 7)}
	if own, heir := earlier.SinksUnknown(), earlier.Descend(switchover, 3).SinksUnknown(); own != restored || heir != restored {
		t.Errorf("the record is unknown until %s, and after a switchover until %s, want %s", own, heir, restored)
	}
	if got := (Lineage{}).Descend(switchover, 3).SinksUnknown(); got != 0 {
		t.Errorf("after a switchover alone, the record is unknown until %s", got)
	}
}

func TestAClusterThatAnEarlierReleaseRestoredKnowsThatItLacksTheIDs(t *testing.T) {
	restored := timestamp.TS(0).Add(time.Hour + time.Second/2)
	backup, soon := restored.Add(-time.Minute), restored.Add(time.Minute)
	earlier := Lineage{}.Descend(&pb.Ancestor{ClusterId: 1, NextTimeline: Chain{}.NextID(restored, 7)}, 2)
	heirOf := func(parent Lineage) Lineage {
		return Lineage{}.Inherit(parent.Heritage(0, timestamp.Max)).Descend(&pb.Ancestor{ClusterId: 2, BackupTs: uint64(soon)}, 3).
			Forget(&pb.Forgotten{OutcomesUntil: uint64(soon), RetentionMs: time.Hour.Milliseconds()}, soon)
	}
	for name, c := range map[string]struct {
		lineage      Lineage
		horizon, now timestamp.TS
		lacks        bool
	}{
		"soon after the restore":         {earlier, backup, soon, true},
		"once the horizon has passed it": {earlier, soon, soon, false},
		"once they are given up":         {earlier.GiveUpIDs(), backup, soon, false},
		"after a switchover":             {heirOf(earlier), soon, soon, true},
		"long after a switchover":        {heirOf(earlier), soon, soon.Add(time.Hour), false},
		"given up before a switchover":   {heirOf(earlier.GiveUpIDs()), soon, soon, false},
		"on copied directories":          {Lineage{}.Descend(&pb.Ancestor{Copied: true, NextTimeline: earlier.Parent().NextTimeline}, 2), backup, soon, false},
	} {
		lost := c.lineage.LostIDs(c.horizon, c.now)
		if (lost != nil) != c.lacks || c.lacks && (timestamp.TS(lost.Until) < restored || c.lineage.HasChangesOf(lost) || c.lineage.OutcomesUnknown() < restored) {
			t.Errorf("%s, it lacks the ids of %v", name, lost)
		}
	}
}

func TestAClusterKnowsUpToWhenItMayHaveForgottenALoss(t *testing.T) {
	const minute = 60
	promoted := timestamp.TS(0).Add(minute * time.Second)
	if got := (Lineage{}).RecoveriesUnknown(); got != 0 {
		t.Errorf("a cluster without a past doubts up to %d", got)
	}
	if got := (Lineage{}).Lose(&pb.Loss{Until: 10, OfRanges: true}, 0).Lose(&pb.Loss{From: 20, Until: 30}, 15); got.Recovered() != 0 || got.RecoveriesUnknown() < 10 {
		t.Errorf("after a later loss it has %v", got)
	}
	if got := (Lineage{}).Descend(&pb.Ancestor{ClusterId: 1, NextTimeline: minute << 32}, 2).RecoveriesUnknown(); got < promoted {
		t.Errorf("after a switchover at %d it doubts only up to %d", promoted, got)
	}
	const backup = 100
	for lostAt, want := range map[uint64][2]timestamp.TS{backup: {0, backup}, backup + 1: {backup + 1, backup + 1}} {
		heritage := (Lineage{}).Lose(&pb.Loss{Until: lostAt, OfRanges: true}, 0).Heritage(backup, promoted)
		l := (Lineage{}).Inherit(heritage).Descend(&pb.Ancestor{ClusterId: 1, NextTimeline: minute << 32, BackupTs: backup}, 2)
		if got := [2]timestamp.TS{l.Recovered(), l.RecoveriesUnknown()}; got != want {
			t.Errorf("after a loss at %d and a switchover that has recorded its backup, it knows and doubts up to %v, want %v", lostAt, got, want)
		}
	}
}
