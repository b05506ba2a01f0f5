package quorum

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/timeline"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func TestADiskOfAnotherHistoryNeitherRunsWithItsPeersNorCondemnsThem(t *testing.T) {
	backup := timeline.Chain{}.Begin(1, 10).Raise(20, 30)
	givenUp, restored, idle := backup.Begin(2, 30).Raise(50, 60), backup.Begin(3, 30).Raise(80, 90), backup.Begin(4, 30)
	node := func(history timeline.Chain, ticks, term uint64) hello {
		seen := map[string]age{"a": {Ticks: ticks}}
		return hello{State: intact, Founders: []uint64{1, 2, 3}, Age: age{Ticks: ticks}, Seen: seen, History: history, Waiting: &logEnd{Term: term}}
	}
	serving := func(h hello) hello {
		h.Waiting, h.Led, h.Serving = nil, true, true
		return h
	}
	old, sound := node(givenUp, 900, 9), node(restored, 100, 2)
	for name, c := range map[string]struct {
		got    decision
		action action
		behind bool
	}{
		"it rejoins under a quorum that has worked since":   {decideAmong(old, serving(sound), serving(sound)), rejoin, true},
		"it stays out of an election":                       {decideAmong(old, sound, sound), wait, true},
		"the others start without it":                       {decideAmong(sound, old, sound), resume, false},
		"two of them are no quorum":                         {decideAmong(old, old, sound), wait, true},
		"it keeps its data under disks that never worked":   {decideAmong(old, serving(node(idle, 1000, 2)), serving(node(idle, 1000, 2))), wait, false},
		"it waits for a quorum that has yet to show a fork": {decideAmong(old, serving(node(backup, 100, 2)), serving(node(backup, 100, 2))), wait, false},
		"a disk that is merely older is judged by its age":  {decideAmong(node(backup, 50, 1), serving(sound), serving(sound)), rejoin, true},
	} {
		if c.got.action != c.action || c.got.behind != c.behind {
			t.Errorf("%s: got %+v", name, c.got)
		}
	}
}

// The node has stopped since the backup, so its history merely continues that of the others.
func TestANodeThatARestoreHasMissedIsNamedAsACause(t *testing.T) {
	backup := timeline.Chain{}.Begin(1, 10).Raise(20, 30)
	node := func(history timeline.Chain, ticks uint64) hello {
		seen := map[string]age{"a": {Ticks: ticks}}
		return hello{State: intact, Founders: []uint64{1, 2, 3}, Age: age{Ticks: ticks}, Seen: seen, History: history, Waiting: &logEnd{Term: 1}}
	}
	missed, restored, found := node(backup.Begin(2, 30).Raise(50, 60), 900), node(backup, 100), node(backup, 100)
	found.State = behind
	for _, d := range []decision{decideAmong(restored, found, missed), decideAmong(missed, found, found)} {
		if d.action != wait || !strings.Contains(d.why, "you have missed a node") {
			t.Errorf("got %+v", d)
		}
	}
}

// A false alarm would keep a sound node out.
func TestNoTwoStatesOfOneHistoryHaveParted(t *testing.T) {
	for seed := range uint64(6) {
		dice := rand.New(rand.NewPCG(seed, 0))
		mark := timestamp.At(time.Unix(1_800_000_000, 0))
		chain := timeline.Chain{}.Begin(1, mark)
		var saved []timeline.Chain
		for range 4 * timeline.MaxTimelines {
			switch dice.IntN(5) {
			case 0, 1:
				if seed%2 == 0 { // The other chains fill up, and forget their shortest.
					chain = chain.Trim(mark.Add(-time.Minute))
				}
				chain = chain.Begin(chain.NextID(mark, dice.Uint32()), mark)
			case 2:
				mark = mark.Add(time.Duration(dice.IntN(3000)) * time.Millisecond)
			default:
				raised := mark.Add(time.Duration(dice.IntN(1500)-500) * time.Millisecond)
				mark, chain = max(mark, raised), chain.Raise(0, raised)
			}
			saved = append(saved, chain.Recent())
			if past := saved[max(0, len(saved)-1-dice.IntN(1<<dice.IntN(13)))]; !chain.Recent().Follows(past) {
				t.Fatalf("with seed %d, the chain does not follow its own past, %v", seed, past[len(past)-1])
			}
		}
	}
}
