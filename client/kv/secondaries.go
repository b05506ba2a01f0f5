package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/config/retry"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/region"
)

const (
	// So many of the latest open transactions are remembered, at least. Those that end are forgotten at once.
	transactionsKept = 1 << 15
	// recheckMillis is how long a commit waits for each range in which it must find its locks again. It then aborts.
	recheckMillis = 20_000
)

// secondaries remembers where open transactions have locks apart from their primaries. A restored copy of a running
// cluster may have a primary and lack those. No store can tell, since a primary does not name its secondaries.
type secondaries struct {
	mu           sync.Mutex
	newer, older map[uint64]*prewritten // By start timestamp.
}

type prewritten struct {
	primary []byte
	// keys has one for each prewrite, since that locks all of its keys or none.
	keys [][]byte
	// era is the earliest in which one of them was last seen to be locked.
	era uint64
}

func (s *secondaries) findLocked(start uint64) *prewritten {
	if p := s.newer[start]; p != nil {
		return p
	}
	return s.older[start]
}

// note takes a prewrite that has succeeded.
func (s *secondaries) note(req *kvrpcpb.PrewriteRequest, era uint64) {
	var key []byte
	for _, m := range req.Mutations {
		if bytes.Equal(m.Key, req.PrimaryLock) {
			return
		}
		if m.Op != kvrpcpb.Op_CheckNotExists {
			key = m.Key
		}
	}
	if key == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.findLocked(req.StartVersion)
	if p == nil {
		if s.newer == nil || len(s.newer) >= transactionsKept {
			s.newer, s.older = map[uint64]*prewritten{}, s.newer
		}
		p = &prewritten{primary: bytes.Clone(req.PrimaryLock), era: era}
		s.newer[req.StartVersion] = p
	}
	if bytes.Equal(p.primary, req.PrimaryLock) {
		p.keys, p.era = append(p.keys, bytes.Clone(key)), min(p.era, era)
	}
}

// of returns what is remembered of a transaction, if req commits its primary.
func (s *secondaries) of(req *kvrpcpb.CommitRequest) (_ prewritten, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.findLocked(req.StartVersion)
	if p == nil || !slices.ContainsFunc(req.Keys, func(key []byte) bool { return bytes.Equal(key, p.primary) }) {
		return prewritten{}, false
	}
	return *p, true
}

func (s *secondaries) seen(start, era uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.findLocked(start); p != nil {
		p.era = era
	}
}

func (s *secondaries) forget(start uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.newer, start)
	delete(s.older, start)
}

// commit sends a commit. If that is a primary's, and a timeline has begun since the other locks were taken, it first
// looks for those, and rolls the primary back unless all are there. The outcome is still the store's
// to tell, since an earlier try may have committed.
func (s *stores) commit(ctx context.Context, addr string, req *tikvrpc.Request, timeout time.Duration) (*tikvrpc.Response, error) {
	start, era := req.Commit().GetStartVersion(), region.Era(req.GetRegionEpoch())
	p, decides := s.secondaries.of(req.Commit())
	switch {
	case !decides || p.era == era:
	case stillLocked(ctx, s.db.Load(), start, p):
		s.secondaries.seen(start, era)
	default:
		undo := tikvrpc.NewRequest(tikvrpc.CmdBatchRollback, &kvrpcpb.BatchRollbackRequest{StartVersion: start, Keys: [][]byte{p.primary}}, req.Context)
		resp, err := s.send(ctx, addr, undo, timeout)
		if err != nil {
			return nil, err
		}
		if refusal, _ := resp.GetRegionError(); refusal != nil {
			return &tikvrpc.Response{Resp: &kvrpcpb.CommitResponse{RegionError: refusal}}, nil
		}
	}
	resp, err := s.send(ctx, addr, req, timeout)
	if decides && err == nil {
		if reply, ok := resp.Resp.(*kvrpcpb.CommitResponse); ok && reply.RegionError == nil && reply.Error == nil {
			s.secondaries.forget(start)
		}
	}
	return resp, err
}

// stillLocked reports whether the stores have shown all of a transaction's other locks.
func stillLocked(ctx context.Context, db *tikv.KVStore, start uint64, p prewritten) bool {
	for _, key := range p.keys {
		// A store answers this question of a secondary with its lock, and changes nothing.
		status, err := askOf(tikv.NewBackoffer(ctx, recheckMillis), db, &kvrpcpb.CheckTxnStatusRequest{PrimaryKey: key, LockTs: start})
		if lock := status.GetError().GetPrimaryMismatch().GetLockInfo(); err != nil || lock == nil || !bytes.Equal(lock.PrimaryLock, p.primary) {
			return false
		}
	}
	return true
}

func askOf(backoff *tikv.Backoffer, db *tikv.KVStore, req *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	for {
		place, err := db.GetRegionCache().LocateKey(backoff, req.PrimaryKey)
		if err != nil {
			return nil, err
		}
		resp, err := db.SendReq(backoff, tikvrpc.NewRequest(tikvrpc.CmdCheckTxnStatus, req), place.Region, tikv.ReadTimeoutShort)
		if err != nil {
			return nil, err
		}
		status, _ := resp.Resp.(*kvrpcpb.CheckTxnStatusResponse)
		if status.GetRegionError() == nil {
			return status, nil
		}
		if err := backoff.Backoff(retry.BoRegionMiss, errors.New(status.RegionError.String())); err != nil {
			return nil, err
		}
	}
}
