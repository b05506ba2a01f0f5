package permits

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A world has stores 1 to 6 with a range on each half, control nodes c1 to c3, and two capture nodes for each of two shards.
type world struct {
	*testing.T
	record *pb.PermitsRecord
	nodes  map[string]*Node
	ranges []*pb.Range
	clock  int64
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, record: &pb.PermitsRecord{}, nodes: map[string]*Node{}, ranges: []*pb.Range{{Id: 1}, {Id: 2}}}
	add := func(n Node) { w.nodes[n.Address] = &n }
	for i := range uint64(6) {
		add(Node{Role: Store, Store: i + 1, Address: fmt.Sprint("s", i+1)})
		w.ranges[i/3].Voters = append(w.ranges[i/3].Voters, pb.ReplicaID(1, i+1))
		add(Node{Role: Control, Address: fmt.Sprint("c", i%3+1)})
		add(Node{Role: Capture, Address: fmt.Sprint("f", i%4+1), Shard: fmt.Sprint(i%4/2, "/2")})
	}
	return w
}

func (w *world) survey() *Survey {
	s := &Survey{Before: proto.CloneOf(w.record), Ranges: w.ranges}
	for _, n := range w.nodes {
		s.Nodes = append(s.Nodes, *n)
	}
	return s
}

func (w *world) grant(s *Survey, holder, addresses string) error {
	var nodes []Node
	for address := range strings.FieldsSeq(addresses) {
		nodes = append(nodes, *w.nodes[address])
	}
	w.clock++
	terms := &pb.Permit{Holder: holder, Granted: w.clock}
	if err := Grant(w.record, s, nodes, terms); err != nil {
		return err
	}
	return Grant(w.record, s, nodes, terms) // As after a write whose outcome was unknown.
}

// ask requires a refusal with some words, or with none a grant.
func (w *world) ask(holder, addresses, refusal string) {
	w.Helper()
	if err := w.grant(w.survey(), holder, addresses); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
		w.Fatalf("%s asked for %s: got %v, want %q", holder, addresses, err, refusal)
	}
}

func TestASecondPermitWaitsUntilTheFirstNodeHasRestartedAndCaughtUp(t *testing.T) {
	for _, pair := range [][2]string{{"s1", "s2"}, {"c1", "c2"}, {"f1", "f2"}} {
		w, first, second := newWorld(t), pair[0], pair[1]
		w.ask("ann", first+" "+second, "is asked for too")
		w.ask("ann", first, "")
		w.ask("ann", first, "")
		w.ask("bob", first, `held by "ann"`)
		w.ask("ann", second, "permit release "+first)
		w.nodes[first].Run, w.nodes[first].Unfit = 7, "is behind"
		w.ask("bob", second, `held by "ann"`)
		w.nodes[first].Unfit = ""
		w.ask("bob", second, "")
		if len(w.record.Permits) != 1 {
			t.Errorf("the record has %v", w.record)
		}
	}
}

// A control node that has just started may find a peer up, and not know its run yet.
func TestAnUnknownRunEndsNoPermit(t *testing.T) {
	w := newWorld(t)
	w.nodes["c1"].Run = 7
	w.ask("ann", "c1", "")
	w.nodes["c1"].Run = 0
	w.ask("bob", "c2", `held by "ann"`)
}

func TestOnlyItsHolderMayAskForANodeThatHasBeenStopped(t *testing.T) {
	for _, pair := range [][2]string{{"s1", "s2"}, {"c1", "c2"}, {"f1", "f2"}} {
		w := newWorld(t)
		first := w.nodes[pair[0]]
		first.Stopped = true
		w.ask("ann", pair[0], "ask again once it is back")
		first.Run, first.Stopped = 7, false
		w.ask("ann", pair[0], "")
		first.Run, first.Stopped = 0, true // It crashes, and control restarts.
		w.ask("ann", pair[0], "")
		first.Run, first.Stopped = 7, false
		w.ask("bob", pair[1], `held by "ann"`)
	}
}

func TestNodesThatShareNothingMayStopTogether(t *testing.T) {
	w := newWorld(t)
	w.ask("ann", "s1 c1 f1", "")
	w.ask("bob", "s4 f3", "")
}

func TestADeadStoreBlocksOnlyItsPeers(t *testing.T) {
	w := newWorld(t)
	w.nodes["s1"].Unfit = "is down"
	w.ask("ann", "s2", "range 1 would stop without store 2, because store 1 at s1 is down")
	w.ask("ann", "s4", "")
	w.ask("ann", "s1", "")
	delete(w.nodes, "s1")
	w.ask("ann", "s2", "store 1 is gone")
}

func TestARangeDoesNotRelyOnAFullStoreForItsWrites(t *testing.T) {
	w := newWorld(t)
	w.nodes["s1"].Full, w.nodes["s4"].Full, w.nodes["s5"].Full = true, true, true
	w.ask("ann", "s2", "range 1 would refuse new values without store 2, because store 1 is nearly full")
	w.ask("ann", "s1", "")
	w.ask("ann", "s4", "") // Its range refuses them already, and it may be stopped to get a larger disk.
}

func TestALearnerWithAPermitCountsAsAVoter(t *testing.T) {
	w := newWorld(t)
	w.ranges[0].Learners = []uint64{pb.ReplicaID(2, 4)}
	w.ask("ann", "s4", "")
	w.ask("bob", "s1", "store 4 at s4 has a permit")
}

// The node may have been stopped after it answered the survey, whatever has become of its permit since.
func TestAnOldSurveyGrantsNothing(t *testing.T) {
	w := newWorld(t)
	early := w.survey()
	w.ask("ann", "s1", "")
	late := w.survey()
	w.record.Permits = nil
	if err := w.grant(early, "bob", "s2"); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a survey from before the grant: %v", err)
	}
	if w.grant(late, "bob", "s2") == nil {
		t.Error("a survey from before the release led to a grant")
	}
}

func TestANewOracleMayStopOnlyOnceItsTimestampsAreNearTheClocks(t *testing.T) {
	for lead, refused := range map[time.Duration]bool{0: false, 800 * time.Millisecond: true, time.Hour: false} {
		for _, asked := range []string{"c1", "c2"} {
			w := newWorld(t)
			s := w.survey()
			s.Oracle, s.Lead = "c1", lead
			if err := w.grant(s, "ann", asked); (err != nil) != (refused && asked == s.Oracle) {
				t.Errorf("%s, with a lead of %s: %v", asked, lead, err)
			}
		}
	}
}
