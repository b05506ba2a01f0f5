package uplink

import (
	"log/slog"
	"testing"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/proto/pb"
)

func TestAChainLacksOnlyAHistoryThatMayHaveCommitted(t *testing.T) {
	id := func(second uint64) uint64 { return second << 32 }
	backup := timeline.Chain{}.Begin(id(10), 10).Raise(18, 20)
	restored, wentOn := backup.Begin(id(40), 20).Raise(0, 41), backup.Raise(28, 30)
	restarted := backup.Begin(id(21), 20).Raise(0, 22)
	for _, c := range []struct {
		what        string
		own, other  timeline.Chain
		open, lacks bool // The first says whether the other history was open to writers.
	}{
		{"its own past", restored, backup, true, false},
		{"an original that went on", restored, wentOn, true, true},
		{"the same, if the word comes late", restored.Raise(58, 60), wentOn, true, true},
		{"an original that ran for a moment", restored.Raise(58, 60), restarted, true, true},
		{"a copy that has worked", wentOn.Begin(id(70), 30), restored.Raise(58, 60), true, true},
		{"a copy that has served and never settled", wentOn.Begin(id(70), 30), restored, true, true},
		{"a copy that the stores refused", wentOn.Begin(id(70), 30), restored, false, false},
		{"the same, of a stopped cluster", restarted.Raise(28, 30).Begin(id(70), 30), restored, false, false},
	} {
		l := &Link{cache: true, log: slog.New(slog.DiscardHandler), view: &View{}, changed: make(chan struct{})}
		var err error
		if l.memory, err = openMemory("", l.log); err != nil {
			t.Fatal(err)
		}
		l.absorb(nil, &pb.Notice{ClusterId: 1, Timelines: c.other, Open: c.open})
		l.absorb(nil, &pb.Notice{ClusterId: 1, Timelines: c.own})
		lost := l.lostTimelines()
		if lacks, from := !c.own.Follows(lost), c.own.SharedWith(lost); lacks != c.lacks || lacks && from != 18 {
			t.Errorf("for %s the answer is %t, from %d", c.what, lacks, from)
		}
	}
}
