package sim

import (
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/control/directory"
	"github.com/rangefeed/rangefeed/internal/control/placement"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// RunWithSharers simulates blind commits that wait for one in doubt, while their range splits, changes its leader and merges again.
func RunWithSharers(seed uint64, logf func(format string, args ...any)) Result {
	w := newWorld(seed, logf)
	w.startSequencing(0)
	return w.play(func() {
		w.drawLimits()
		w.calm, w.steered, w.healed = true, true, true
		w.assemble(5)
		w.weather = weather{}
	}, (*actor).directSharers)
}

func (a *actor) directSharers() {
	left, right, sound, lost := a.keys[4], a.keys[5], a.keys[6], a.keys[7]
	place := func(key []byte, first, leader int) {
		voters := directory.NewCopyset(a.machines[first].id, a.machines[first+1].id, a.machines[first+2].id)
		a.steer(key, placement.Goal{Voters: voters, Leader: a.machines[leader].id}, func(*pb.StepRequest) bool { return true })
	}
	a.sleep(time.Second)
	a.stirring = false
	place(left, 0, 0)
	a.splitAt(sound)
	a.splitAt(lost)
	place(lost, 2, 2)
	resumes := []func(){a.pause(a.machines[3]), a.pause(a.machines[4])}
	a.overwrite(left, right, lost)
	a.sleep(200 * ms)
	for range 4 {
		leader := a.rand.IntN(3)
		place(left, 0, leader)
		for range 2 + a.rand.IntN(4) {
			a.overwrite(left, right, sound)
		}
		a.sleep(a.upTo(200 * ms))
		a.splitAt(right)
		a.sleep(a.upTo(500 * ms))
		place(left, 0, a.rand.IntN(3))
		place(left, 0, leader)
		a.sleep(a.upTo(20 * ms))
		a.order(a.control.locate(left), &pb.StepRequest{Step: &pb.StepRequest_Merge{Merge: a.control.locate(right).Range}})
		if a.sleep(50 * ms); a.control.locate(left).Range.Span().Contains(right) && a.machines[leader].process.host.Stats().Locks.Keys > 2 {
			a.count("merges of sharers that wait", 1)
		}
	}
	for _, resume := range resumes {
		resume()
	}
	a.steered, a.lastAct = false, true
	a.recovers()
	a.finished = true
}

func (a *actor) splitAt(key []byte) {
	a.control.rangeIDs++
	a.order(a.control.locate(key), &pb.StepRequest{Step: &pb.StepRequest_Split{Split: &pb.Split{Keys: [][]byte{key}, RangeIds: []uint64{a.control.rangeIDs}}}})
	a.sleep(50 * ms)
}

// overwrite starts a client that writes some keys in one blind transaction.
func (w *world) overwrite(keys ...[]byte) {
	w.clients++
	w.spawn(func(a *actor) {
		t := a.begin("blind", keys[0])
		t.keys, t.mutations, t.Writes = keys, nil, nil
		for _, key := range keys {
			value := fmt.Append(nil, t.start)
			t.mutations = append(t.mutations, &kvrpcpb.Mutation{Key: key, Value: value})
			t.Writes = append(t.Writes, history.Write{Key: history.Key(key), Value: history.ValueOf(value)})
		}
		a.sendInParts(t)
		w.clients--
	})
}
