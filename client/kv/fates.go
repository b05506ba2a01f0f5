package kv

import (
	"math"
	"strings"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
)

// fatesKept is well over the number of fates that the stock client remembers.
const fatesKept = 4 * txnlock.ResolvedCacheSize

// forgottenText is in a store's answer about a transaction whose record may have been collected.
const forgottenText = "outcome is no longer known"

// fates are the latest outcomes that the stock client has been told of. It remembers them by start timestamp
// alone, and panics if two calls bring different ones. Any writer can cause that, by giving one start two primaries.
type fates struct {
	mu           sync.Mutex
	newer, older map[uint64]uint64 // From a start to its commit timestamp, or to zero for a rollback.
}

// screen turns a status that contradicts an earlier one into that of a lock to wait for. The stores soon end that lock.
// It does the same if a lock that a call has met has a forgotten outcome, or the call would fail with another's error.
//
// The stock client always sets VerifyIsPrimary. Any other request is the caller's own, which may be about
// a secondary. Its answer is not remembered, and is passed on as the store gave it.
// GetTxnStatus, whose caller wants the outcome itself, always sets RollbackIfNotExist.
func (f *fates) screen(req *kvrpcpb.CheckTxnStatusRequest, status *kvrpcpb.CheckTxnStatusResponse) {
	ended := status.RegionError == nil && status.Error == nil && status.LockTtl == 0
	metForgotten := !req.RollbackIfNotExist && req.CallerStartTs > req.LockTs && strings.Contains(status.Error.GetAbort(), forgottenText)
	if req.VerifyIsPrimary && (metForgotten || ended && !f.agree(req.LockTs, status.CommitVersion)) {
		*status = kvrpcpb.CheckTxnStatusResponse{LockTtl: math.MaxUint32}
	}
}

// agree records a fate, unless it has another for the same start.
func (f *fates) agree(start, commit uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	told, known := f.newer[start]
	if !known {
		told, known = f.older[start]
	}
	if known && told != commit {
		return false
	}
	if f.newer == nil || len(f.newer) >= fatesKept {
		f.newer, f.older = map[uint64]uint64{}, f.newer
	}
	f.newer[start] = commit
	return true
}
