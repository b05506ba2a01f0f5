package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/horizons"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// This file is what clients and control do to a rig.

// leader returns the node with the best claim to lead key, or nil.
func (c *rig) leader(key string) (best *node) {
	for _, n := range c.running() {
		if !n.leads(key) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(n.replica(key).desc.Version, best.replica(key).desc.Version), cmp.Compare(n.replica(key).term, best.replica(key).term)) > 0 {
			best = n
		}
	}
	return best
}

// replace waits until some store other than old leads key.
func (c *rig) replace(old *node, key string) *node {
	c.Helper()
	c.until("another store leads", func() bool { return c.leader(key) != nil && c.leader(key) != old })
	return c.leader(key)
}

func (c *rig) lead(key string, store uint64) {
	c.Helper()
	if c.replace(nil, key).id != store {
		c.order(key, transferTo(store))
	}
	c.until("the successor serves", func() bool { return c.leader(key) == c.nodes[store] })
	c.run(2 * TickInterval)
}

// begin gives a step to the leader of key. The response is filled in later.
func (c *rig) begin(key string, req *pb.StepRequest) **pb.StepResponse {
	var response *pb.StepResponse
	n := c.replace(nil, key)
	req.Range = n.replica(key).desc
	n.host.Step(req, func(r *pb.StepResponse) { response = r })
	return &response
}

func (c *rig) order(key string, req *pb.StepRequest) {
	c.Helper()
	response := c.begin(key, req)
	c.until("the step ends", func() bool { return *response != nil })
	if (*response).Refusal != stepDone {
		c.Fatalf("%v was refused: %v", req, *response)
	}
	c.run(2 * TickInterval)
}

func (c *rig) splitAt(keys ...string) *pb.StepRequest {
	split := &pb.Split{}
	for _, key := range keys {
		c.rangeIDs++
		split.Keys, split.RangeIds = append(split.Keys, []byte(key)), append(split.RangeIds, c.rangeIDs)
	}
	return &pb.StepRequest{Step: &pb.StepRequest_Split{Split: split}}
}

func (c *rig) split(keys ...string) { c.order(keys[0], c.splitAt(keys...)) }

func (c *rig) mergeWith(right string) *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_Merge{Merge: c.leader(right).replica(right).desc}}
}

func addLearner(store uint64) *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_AddLearner{AddLearner: store}}
}

func enterJoint(stores ...uint64) *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_EnterJoint{EnterJoint: &pb.Stores{Ids: stores}}}
}

// leaveJoint skips control's record of counts, so the rig starts older disks than control would.
func leaveJoint() *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_LeaveJoint{LeaveJoint: true}, Recorded: true}
}

// beginMove leaves the range in joint consensus, with its voter on from outgoing.
func (c *rig) beginMove(key string, from, to uint64) {
	stores := []uint64{to}
	for _, id := range c.leader(key).replica(key).desc.Voters {
		if pb.StoreOf(id) != from {
			stores = append(stores, pb.StoreOf(id))
		}
	}
	c.order(key, addLearner(to))
	c.order(key, enterJoint(stores...))
}

func (c *rig) finishMove(key string, from uint64) {
	c.order(key, leaveJoint())
	c.order(key, removal(from))
}

func (c *rig) move(key string, from, to uint64) {
	c.beginMove(key, from, to)
	c.finishMove(key, from)
}

func removal(store uint64) *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_RemoveLearner{RemoveLearner: store}}
}

type answer struct {
	done  bool
	reply any
	err   error
}

func (n *node) submit(command txn.Command) *answer {
	a := &answer{}
	n.host.Submit(&Request{Command: command, Done: func(reply any, err error) { *a = answer{true, reply, err} }})
	return a
}

// call returns the reply of the leader of the command's first key.
func (c *rig) call(command txn.Command) any {
	c.Helper()
	a := c.replace(nil, string(command.Keys[0])).submit(command)
	c.until("the request is answered", func() bool { return a.done })
	c.must(a.err)
	return a.reply
}

// A client's transaction writes each key's own name, or deletes it. The first
// key that it locks is its primary.
type client struct {
	*rig
	start   timestamp.TS
	primary string
	ttl     time.Duration
	deletes bool
	// An old client sends no min_commit_ts, and so is not pushed for a second.
	old bool
	// owner is its certificate, if it has one.
	owner txn.Owner
}

func (c *rig) client() *client { return &client{rig: c, start: c.now(), ttl: time.Hour} }

func from(w txn.Writer, command txn.Command) txn.Command {
	command.Writer = w
	return command
}

// own marks a command as sent by the transaction's own writer.
func (t *client) own(command txn.Command) txn.Command {
	command.Owner = t.owner
	return from(txn.Writer(t.start)+txn.Writer(t.owner), command)
}

func (t *client) prewrite(key string) txn.Command {
	t.primary = cmp.Or(t.primary, key)
	m := &kvrpcpb.Mutation{Key: []byte(key), Value: []byte(key)}
	if t.deletes {
		m.Op, m.Value = kvrpcpb.Op_Del, nil
	}
	req := &kvrpcpb.PrewriteRequest{
		Mutations: []*kvrpcpb.Mutation{m}, PrimaryLock: []byte(t.primary), StartVersion: uint64(t.start), LockTtl: uint64(t.ttl.Milliseconds()),
	}
	if !t.old {
		req.MinCommitTs = uint64(t.start + 1)
	}
	return t.own(txn.Prewrite(req))
}

func (t *client) lock(keys ...string) *client {
	t.Helper()
	for _, key := range keys {
		if refusals := t.call(t.prewrite(key)).(*kvrpcpb.PrewriteResponse).Errors; refusals != nil {
			t.Fatalf("the prewrite of %s was refused: %v", key, refusals)
		}
	}
	return t
}

func (t *client) tryCommit(key string, ts timestamp.TS) *kvrpcpb.KeyError {
	t.Helper()
	req := &kvrpcpb.CommitRequest{Keys: [][]byte{[]byte(key)}, StartVersion: uint64(t.start), CommitVersion: uint64(ts)}
	return t.call(t.own(txn.Commit(req))).(*kvrpcpb.CommitResponse).Error
}

func (t *client) commit(key string, ts timestamp.TS) timestamp.TS {
	t.Helper()
	if refusal := t.tryCommit(key, ts); refusal != nil {
		t.Fatalf("the commit of %s was refused: %v", key, refusal)
	}
	return ts
}

func (c *rig) put(key string) timestamp.TS { return c.client().lock(key).commit(key, c.now()) }

func (c *rig) delete(key string) timestamp.TS {
	t := c.client()
	t.deletes = true
	return t.lock(key).commit(key, c.now())
}

func get(key string, ts timestamp.TS) txn.Command {
	return txn.Get(&kvrpcpb.GetRequest{Key: []byte(key), Version: uint64(ts)})
}

// versions returns the timestamps of all that the node's engine has of key.
func (n *node) versions(key string) (all []timestamp.TS) {
	view, _ := n.host.View()
	defer view.Close()
	n.rig.must(mvcc.Versions(view, span.Key([]byte(key)), 0, timestamp.Max, func(v mvcc.Version) bool {
		all = append(all, v.TS)
		return true
	}))
	markers, err := mvcc.FindOldMarkers(view, span.Key([]byte(key)), timestamp.Max, math.MaxInt)
	n.rig.must(err)
	for _, marker := range markers.Garbage { // Each ends in its timestamp and its transaction's start.
		all = append(all, timestamp.TS(binary.BigEndian.Uint64(marker[len(marker)-16:])))
	}
	return all
}

// collect raises the node's horizon, and sweeps until there is nothing to sweep.
func (n *node) collect(horizon timestamp.TS) {
	n.host.RaiseHorizon(horizons.Flat(horizon))
	for s := n.host.NextSweep(); s != nil; s = n.host.NextSweep() {
		for more := true; more; more = n.host.FinishSweep(s) {
			n.rig.must(s.Run())
		}
	}
}

// feed subscribes to the whole keyspace, and describes what the catch-up sends.
func (n *node) feed(from timestamp.TS) (sent []string) {
	session := n.Open(&pb.StreamHello{})
	defer session.Close()
	session.Subscribe([]*pb.StreamSubscribe{{From: uint64(from), Generation: 1}})
	for n.Recall() {
	}
	for scan := n.NextScan(); scan != nil; scan = n.NextScan() {
		scan.Run()
		n.Finish(scan)
	}
	for session.Pending() {
		frame := session.Next()
		for r := range change.Block(frame.Changes).Records() {
			sent = append(sent, describe(string(r.Key()), r.TS()))
		}
		for _, e := range frame.Events {
			if e.Kind == pb.StreamEvent_KIND_TOO_OLD {
				sent = append(sent, "too old")
			}
		}
	}
	return sent
}

func describe(key string, ts timestamp.TS) string { return fmt.Sprint(key, "@", ts) }

func transferTo(store uint64) *pb.StepRequest {
	return &pb.StepRequest{Step: &pb.StepRequest_Transfer{Transfer: store}}
}
