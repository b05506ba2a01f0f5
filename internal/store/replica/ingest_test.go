package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

var ingestedSpan = span.Span{Start: []byte("r"), End: []byte("s")}

// ingest gives the node the key "row".
func (n *node) ingest(ts timestamp.TS, leader *pb.LeaderPoint) (*pb.LeaderPoint, error) {
	in := NewIngestion(n.disk, ingestedSpan)
	n.rig.must(in.Add(change.Change{TS: ts, Key: []byte("row"), Value: []byte("restored")}))
	leader, wait, err := n.host.Ingest(in, leader)
	if err == nil {
		wait()
	}
	return leader, err
}

func (c *rig) wantIngested(ts timestamp.TS, stores ...uint64) {
	c.Helper()
	for _, store := range stores {
		if got := c.nodes[store].versions("row"); !slices.Equal(got, []timestamp.TS{ts}) {
			c.Errorf("store %d has the versions %v of the ingested row", store, got)
		}
	}
}

func TestIngestedRowsOutlastAPowerCutASplitAndAMove(t *testing.T) {
	t.Parallel()
	c := newRig(t, 4)
	neighbour, ts := c.put("rest"), c.now()
	var leader *pb.LeaderPoint
	for _, n := range c.nodes[1:4] {
		c.until("the store has ingested", func() bool {
			reached, err := n.ingest(ts, leader)
			if err == nil {
				leader = reached
			}
			return err == nil
		})
	}
	if got := c.nodes[1].feed(ts - 1); !leader.AllReady || !slices.Equal(got, []string{describe("row", ts)}) {
		t.Errorf("the leader stood at %v, and its catch-up has %v", leader, got)
	}
	for _, n := range c.nodes[1:4] {
		n.losePower(0)
		n.start()
	}
	c.split("m")
	c.lead("row", 3)
	c.move("row", 1, 4)
	c.lead("row", 4)
	c.wantIngested(ts, 2, 3, 4)
	if got := c.nodes[4].feed(ts - 1); !slices.Equal(got, []string{describe("row", ts)}) || !slices.Contains(c.nodes[4].versions("rest"), neighbour) {
		t.Errorf("a catch-up has %v, and the row's neighbour has the versions %v", got, c.nodes[4].versions("rest"))
	}
}

func TestASnapshotFromBeforeAnIngestionCannotUndoIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	first, lagging, ts := c.nodes[1], c.nodes[3], c.now()
	c.link(1, 3).held, lagging.clockStopped = true, true
	c.put("a")
	r := first.replica("row")
	early := first.host.OpenSnapshot(Transfer{Range: r.rangeID, To: r.desc.ReplicaOn(3), term: r.term})
	leader, err := first.ingest(ts, nil)
	c.must(err)
	if _, err := lagging.ingest(ts, leader); !errors.Is(err, ErrBehindLeader) {
		t.Fatalf("a follower that would take that snapshot answers: %v", err)
	}
	c.heal()
	c.until("the follower has ingested", func() bool {
		_, err := lagging.ingest(ts, leader)
		return err == nil
	})
	c.must(lagging.install(early))
	c.wantIngested(ts, 1, 3)
}

func TestAnIngestionIsRefusedOnceItsGroundsHaveChanged(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*rig){
		"a new leader, whose snapshots may lack the rows": func(c *rig) { c.lead("row", 2) },
		"a split among its keys":                          func(c *rig) { c.split("rr") },
		"a horizon above its rows":                        func(c *rig) { c.nodes[3].collect(c.now()) },
	} {
		c := newRig(t, 3)
		ts := c.now()
		leader, err := c.nodes[1].ingest(ts, nil)
		c.must(err)
		upset(c)
		for _, claimed := range []*pb.LeaderPoint{leader, nil} {
			if _, err := c.nodes[3].ingest(ts, claimed); err == nil || errors.Is(err, ErrBehindLeader) || len(c.nodes[3].versions("row")) > 0 {
				t.Errorf("after %s, a follower that is given %v answers: %v", name, claimed, err)
			}
		}
	}
}

func TestNotAllAreReadyToIngestWhileAReplicaIsAwayFullOrEmpty(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(*rig){
		"away":  func(c *rig) { c.isolate(3) },
		"full":  func(c *rig) { c.nodes[3].host.SetRoom(engine.Full) },
		"empty": func(c *rig) { c.withheld = 1; c.begin("row", addLearner(4)) },
	} {
		c := newRig(t, 4)
		upset(c)
		c.run(time.Second)
		if leader, err := c.nodes[1].host.Reach(ingestedSpan, nil); err != nil || leader.AllReady || !slices.Contains(leader.Followers, 2) {
			t.Errorf("with a replica that is %s, the leader stands at %v: %v", name, leader, err)
		}
		if _, err := c.nodes[1].ingest(c.now(), nil); err == nil || len(c.nodes[1].versions("row")) > 0 {
			t.Errorf("the leader ingests rows that a replica which is %s would never get", name)
		}
	}
}
