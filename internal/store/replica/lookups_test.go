package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// A stuckDisk finishes no lookup until it is freed.
type stuckDisk struct {
	*node
	held []func()
}

func (d *stuckDisk) LookUp(read, finish func()) { d.held = append(d.held, func() { read(); finish() }) }

func (n *node) stickDisk() *stuckDisk {
	d := &stuckDisk{node: n}
	n.host.env = d
	return d
}

func (d *stuckDisk) free() {
	d.host.env, d.rig.events = d.node, append(d.rig.events, d.held...)
	d.rig.run(time.Second)
	if n := d.host.scheduler.txns.Watched(); n > 0 {
		d.rig.Errorf("%d keys are still watched", n)
	}
}

// insert returns a reply that is filled in once there is one. Until then it has a nil error.
func (n *node) insert(key string) *kvrpcpb.PrewriteResponse {
	start, got := uint64(n.rig.now()), &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{nil}}
	req := &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{{Op: kvrpcpb.Op_Insert, Key: []byte(key)}}, PrimaryLock: []byte(key), StartVersion: start, MinCommitTs: start + 1, LockTtl: 60_000,
	}
	n.host.Submit(&Request{Command: txn.Prewrite(req), Done: func(reply any, err error) {
		n.rig.must(err)
		got.Errors = reply.(*kvrpcpb.PrewriteResponse).Errors
	}})
	return got
}

func TestAStuckDiskHoldsUpOnlyTheRequestsThatNeedIt(t *testing.T) {
	t.Parallel()
	c := newRig(t, 3)
	c.put("a")
	n := c.leader("a")
	disk, readers := n.stickDisk(), n.host.limits.Readers
	var replies []*kvrpcpb.PrewriteResponse
	for i := range 2 * readers {
		replies = append(replies, n.insert(fmt.Sprint("new", i)))
		c.settle()
	}
	commit := c.put("a")
	c.run(time.Second)
	if n.resolved("a") < commit || len(disk.held) != readers {
		t.Errorf("it has resolved %d, after a commit at %d, and has %d reads under way", n.resolved("a"), commit, len(disk.held))
	}
	disk.free()
	for i, reply := range replies {
		if hadReader := i < readers; hadReader && len(reply.Errors) > 0 || !hadReader && !txn.SaysBeginAgain(reply) {
			t.Errorf("insert %d got %v", i, reply.Errors)
		}
	}
}

func TestAParkedInsertMeetsWhatWasWrittenMeanwhile(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig, *node){
		"by its own leader": func(c *rig, _ *node) { c.put("z") },
		"after a split":     func(c *rig, _ *node) { c.split("m"); c.put("z") },
		"and came in a snapshot": func(c *rig, n *node) {
			c.isolate(n.id)
			c.replace(n, "z")
			c.put("z")
			c.leaveBehind()
			c.heal()
			c.until("it has a snapshot", func() bool { return n.host.Stats().SnapshotsInstalled > 0 })
			c.lead("z", n.id)
		},
	} {
		c := newRig(t, 3)
		c.put("a")
		n := c.leader("z")
		disk := n.stickDisk()
		reply := n.insert("z")
		c.until("it is parked", func() bool { return len(disk.held) > 0 })
		meanwhile(c, n)
		if disk.free(); len(reply.Errors) == 0 || reply.Errors[0].GetConflict() == nil {
			t.Errorf("%s: got %v", name, reply.Errors)
		}
	}
}
