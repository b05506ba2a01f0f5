package kv

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

func TestOnlyASecondFateOfOneStartIsHeldBack(t *testing.T) {
	type status = kvrpcpb.CheckTxnStatusResponse
	var f fates
	passes := func(start uint64, s status) bool {
		before := s.String()
		f.screen(&kvrpcpb.CheckTxnStatusRequest{LockTs: start, VerifyIsPrimary: true}, &s)
		return s.String() == before
	}
	for _, s := range []status{{RegionError: &errorpb.Error{}}, {Error: &kvrpcpb.KeyError{}}, {LockTtl: 1}, {CommitVersion: 5}, {CommitVersion: 5}, {LockTtl: 1}} {
		if !passes(1, s) {
			t.Fatalf("the status %v was changed", &s)
		}
	}
	for other := range uint64(4 * fatesKept) {
		passes(2+other, status{})
		if passes(1, status{}) || passes(1, status{CommitVersion: 6}) {
			t.Fatalf("after %d others, a second fate was passed on", other)
		}
		if other%fatesKept == fatesKept-2 {
			passes(1, status{CommitVersion: 5}) // The stock client has forgotten it, and asks again.
		}
	}
	if kept := len(f.newer) + len(f.older); kept > 2*fatesKept {
		t.Errorf("%d fates are kept", kept)
	}
}

func TestACallersOwnQuestionsGetTheStoresAnswersAndHoldBackNoOthers(t *testing.T) {
	var f fates
	for _, c := range []struct {
		stock  bool
		commit uint64
	}{{false, 0}, {true, 5}, {false, 0}, {false, 6}, {true, 5}} {
		status := &kvrpcpb.CheckTxnStatusResponse{CommitVersion: c.commit}
		f.screen(&kvrpcpb.CheckTxnStatusRequest{LockTs: 1, VerifyIsPrimary: c.stock}, status)
		if status.CommitVersion != c.commit || status.LockTtl != 0 {
			t.Errorf("%+v became %v", c, status)
		}
	}
}
