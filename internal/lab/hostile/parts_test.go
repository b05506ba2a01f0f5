package hostile

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/note"
	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// partOf returns a blind part that puts some keys, of which the first is its anchor.
func partOf(start uint64, anchors []string, keys ...string) *kvrpcpb.PrewriteRequest {
	mutations := handTxn{}.prewriteOf([]byte("v"), keys...).Mutations
	return sequence.Request(timestamp.TS(start), sequence.Blind, asBytes(anchors), []byte(keys[0]), mutations)
}

func (t target) sendPart(req *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteResponse {
	t.Helper()
	return call[kvrpcpb.PrewriteResponse](t, string(req.PrimaryLock), tikvrpc.CmdPrewrite, req)
}

// putInAPart commits one sequenced write.
func (t target) putInAPart(key string) {
	t.Helper()
	t.insist("write "+key+" in a part", func(context.Context) error {
		if reply := t.sendPart(partOf(t.now(), []string{key}, key)); reply.OnePcCommitTs == 0 {
			return errors.New(reply.String())
		}
		return nil
	})
}

// anyPart returns a part or a cancel with a list that the brawl's other parts may or may not have.
func anyPart(r *rand.Rand, start uint64, keys []string, other string) *kvrpcpb.PrewriteRequest {
	req := partOf(start, slices.Compact(slices.Sorted(slices.Values([]string{keys[0], other}))), keys...)
	req.ForUpdateTs = oneOf(r, 0, start-1, sequence.Blind, sequence.Blind)
	req.Mutations[0].Op = oneOf(r, kvrpcpb.Op_Put, kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock, kvrpcpb.Op_Insert, kvrpcpb.Op_CheckNotExists)
	req.Mutations = oneOf(r, nil, req.Mutations, req.Mutations, req.Mutations)
	return req
}

func numbered(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%07d", prefix, i))
	}
	return keys
}

func TestHostileParts(t *testing.T) {
	tg := startTarget(t)
	for _, key := range []string{"a", "m", "t"} { // Every leader has a session.
		tg.putInAPart(key)
	}
	run := func(name string, test func(target)) {
		t.Run(name, func(t *testing.T) {
			own := tg
			own.T = t
			test(own)
			own.mustServe()
		})
	}
	run("malformed parts are refused", refusesMalformedParts)
	run("a part takes no other commit for its own", ignoresLyingLists)
	run("a flood of abandoned parts ends by itself", outlastsAbandonedParts)
}

func refusesMalformedParts(t target) {
	for want, spoil := range map[string]func(*kvrpcpb.PrewriteRequest){
		"in ascending order": func(req *kvrpcpb.PrewriteRequest) { req.Secondaries = asBytes([]string{"n", "b"}) },
		"once":               func(req *kvrpcpb.PrewriteRequest) { req.Secondaries = asBytes([]string{"b", "b"}) },
		"among the anchors":  func(req *kvrpcpb.PrewriteRequest) { req.Secondaries = nil },
		"a key of 0 bytes":   func(req *kvrpcpb.PrewriteRequest) { req.Secondaries = asBytes([]string{"", "b"}) },
		"takes no lock":      func(req *kvrpcpb.PrewriteRequest) { req.Mutations[0].Op = kvrpcpb.Op_CheckNotExists },
		"the lowest key":     func(req *kvrpcpb.PrewriteRequest) { req.Mutations[1].Key = []byte("a") },
		"names a key twice":  func(req *kvrpcpb.PrewriteRequest) { req.Mutations[1].Key = []byte("b") },
		"above its start":    func(req *kvrpcpb.PrewriteRequest) { req.ForUpdateTs = req.StartVersion + 1 },
		"lies in the future": func(req *kvrpcpb.PrewriteRequest) { req.StartVersion += 1 << 50 },
		"64 parts": func(req *kvrpcpb.PrewriteRequest) {
			req.Secondaries = asBytes(append([]string{"b"}, numbered("n", 64)...))
		},
		"512 keys": func(req *kvrpcpb.PrewriteRequest) { req.Mutations = partOf(0, nil, numbered("b", 513)...).Mutations },
		"128 KiB":  func(req *kvrpcpb.PrewriteRequest) { req.Mutations[0].Value = make([]byte, sequence.MaxBytes) },
	} {
		req := partOf(t.now(), []string{"b"}, "b", "c")
		spoil(req)
		if reply := t.sendPart(req); len(reply.Errors) == 0 || !strings.Contains(reply.Errors[0].Abort, want) {
			t.Errorf("got %.300v, want a refusal with %q", reply, want)
		}
	}
}

// ignoresLyingLists sends parts that list an anchor which then commits with the same start, in another transaction.
func ignoresLyingLists(t target) {
	from := t.now()
	var waiting sync.WaitGroup
	for i, decoy := range []string{"n-alone", "n-two-phase"} {
		liar, key := t.begin(decoy), fmt.Sprint("b-liar", i)
		waiting.Go(func() {
			reply, _ := t.try(t.Context(), key, tikvrpc.CmdPrewrite, partOf(liar.start, []string{key, decoy}, key))
			if reply, _ := reply.(*kvrpcpb.PrewriteResponse); reply.GetOnePcCommitTs() != 0 {
				t.Errorf("a part has committed along with %s", decoy)
			}
		})
		if i == 0 {
			t.sendPart(partOf(liar.start, []string{decoy}, decoy))
		} else if liar.prewrite(liar.prewriteOf([]byte("v"), decoy)) == nil {
			liar.mustCommit()
		}
	}
	_, _ = t.admin.Transfer(t.Context(), []byte("b"), 0) // That seals the parts, unless they have been dropped.
	waiting.Wait()
	t.agreed(from, t.now())
	t.expectEmpty("b-liar")
}

// outlastsAbandonedParts sends lone parts with the longest lists, half of them on one key, while the range changes leaders.
func outlastsAbandonedParts(t target) {
	const senders = 600
	var waiting sync.WaitGroup
	var committed atomic.Int64
	for i := range senders {
		key := fmt.Sprint("b-flood", i%2*i)
		part := partOf(t.now(), slices.Concat([]string{key}, numbered("n", 31), numbered("u", 32)), key)
		waiting.Go(func() {
			reply, _ := t.try(t.Context(), key, tikvrpc.CmdPrewrite, part)
			if reply, _ := reply.(*kvrpcpb.PrewriteResponse); reply.GetOnePcCommitTs() != 0 {
				committed.Add(1)
			}
		})
	}
	watch := t.watchCheckpoint()
	_, _ = t.admin.Transfer(t.Context(), []byte("b"), 0)
	t.putInAPart("b-innocent")
	if waiting.Wait(); committed.Load() != 0 {
		t.Errorf("%d lone parts have committed", committed.Load())
	}
	t.expectEmpty("b-flood")
	note.Printf(t, "the checkpoint's greatest age was %s", watch.greatestAge())
	t.put("b-flood0", []byte("v"))
}

// expectEmpty waits until no key with a prefix is locked, and demands that none has a value.
func (t target) expectEmpty(prefix string) {
	t.Helper()
	start, end := []byte(prefix), []byte(prefix+"\xff")
	t.insist("wait for the locks to end", func(context.Context) error {
		list := call[kvrpcpb.ScanLockResponse](t, prefix, tikvrpc.CmdScanLock, &kvrpcpb.ScanLockRequest{StartKey: start, EndKey: end, MaxVersion: t.now()})
		if len(list.Locks) > 0 {
			return fmt.Errorf("%d are left", len(list.Locks))
		}
		return nil
	})
	rows := call[kvrpcpb.ScanResponse](t, prefix, tikvrpc.CmdScan, &kvrpcpb.ScanRequest{StartKey: start, EndKey: end, Limit: 1, Version: t.now()})
	if rows.Error != nil || len(rows.Pairs) > 0 {
		t.Errorf("a scan of %s got %v", prefix, rows)
	}
}
