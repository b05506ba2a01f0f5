package clients

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/lab/rawtxn"
	"github.com/rangefeed/rangefeed/internal/pdconn"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	piledHeartbeats, piledRollbacks = 1100, 10_000
	piledLocks, piledInserts        = 4000, 600
	largestValue                    = 4 << 20
	volleyBatch                     = 128 // As many requests as TiKV's Go client puts in one message.
)

// pileUp first builds something up, and then sends many small requests. A store would be
// busy for minutes if each of those did work in proportion to what was built. It stops
// with an error at the first step that the stores took nothing of.
func (w *Workload) pileUp(ctx context.Context, dice *rand.Rand) error {
	mutations := w.ownKeys(dice, pileUpWriter)
	mutations[0].value = w.value(dice, largestValue)
	err := errNoTimestamp
	w.runManual(ctx, pileUpWriter, mutations, true, func(t *manualTxn) {
		t.slack = callTimeout
		t.prewrite(t.mutations...)
		if err = t.err; err == nil {
			ttl := t.ttl()
			err = w.atOnce(ctx, piledHeartbeats, tikvrpc.CmdTxnHeartBeat, func(i int) (string, any) {
				return t.primary(), &kvrpcpb.TxnHeartBeatRequest{PrimaryLock: []byte(t.primary()), StartVersion: t.start(), AdviseLockTtl: ttl + uint64(i)}
			})
		}
		t.commit()
	})
	if err != nil {
		return err
	}

	// None of what follows writes a change, so the history need not know of it.
	buried := w.ownKeys(dice, pileUpWriter)
	primary, began := []byte(buried[0].key), w.Now()
	starts, err := w.manyTimestamps(ctx, piledLocks+piledRollbacks)
	if err != nil {
		return err
	}
	err = w.atOnce(ctx, piledRollbacks, tikvrpc.CmdBatchRollback, func(i int) (string, any) {
		return buried[0].key, &kvrpcpb.BatchRollbackRequest{Keys: [][]byte{primary}, StartVersion: starts[piledLocks+i]}
	})
	if err != nil {
		return err
	}
	prewrite := func(key string, op kvrpcpb.Op, start uint64) (string, any) {
		return key, &kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Op: op, Key: []byte(key)}}, PrimaryLock: primary,
			StartVersion: start, MinCommitTs: start + 1, LockTtl: uint64((w.Now() - began + largeTTL).Milliseconds()),
		}
	}
	// These name the buried key as their primary and are abandoned, so the feed must keep asking about it.
	err = w.atOnce(ctx, piledLocks, tikvrpc.CmdPrewrite, func(i int) (string, any) {
		return prewrite(fmt.Sprint(buried[1].key, "/", i), kvrpcpb.Op_Lock, starts[i])
	})
	if err != nil {
		return err
	}
	late, err := w.timestamp(ctx)
	if err != nil {
		return err
	}
	return w.atOnce(ctx, piledInserts, tikvrpc.CmdPrewrite, func(int) (string, any) {
		return prewrite(buried[0].key, kvrpcpb.Op_CheckNotExists, uint64(late))
	})
}

// The requests below have no goroutine each. In a run of verify this process also carries the
// nodes' traffic, and thousands of goroutines that were due to run would cut them off from each other.

// manyTimestamps asks for n at once, and returns them in order.
func (w *Workload) manyTimestamps(ctx context.Context, n int) ([]uint64, error) {
	oracle, err := pdconn.Open(ctx, w.cfg.Control, nil)
	if err != nil {
		return nil, err
	}
	defer oracle.Close()
	given := make(chan uint64, n)
	for range n {
		oracle.Timestamps(1, func(ts timestamp.TS) { given <- uint64(ts) })
	}
	all := make([]uint64, n)
	for i := range all {
		select {
		case all[i] = <-given:
		case <-ctx.Done():
			return nil, errNoTimestamp
		}
	}
	slices.Sort(all)
	return all, nil
}

// A shot is one request about one key.
type shot struct {
	key     string
	request *tikvrpc.Request
}

// atOnce sends n requests together, and again those that no leader has answered. A store may
// refuse what it has no time for, but it is an error if one has no answer, or if all are refused.
func (w *Workload) atOnce(ctx context.Context, n int, cmd tikvrpc.CmdType, nth func(int) (key string, request any)) error {
	shots := make([]shot, n)
	for i := range shots {
		key, request := nth(i)
		shots[i] = shot{key, tikvrpc.NewRequest(cmd, request)}
	}
	taken := false
	for len(shots) > 0 {
		replies, err := w.volley(ctx, shots)
		var left []shot
		for i, reply := range replies {
			if reply == nil {
				left = append(left, shots[i])
			} else if rawtxn.Refusal(reply) == nil {
				taken = true
			}
		}
		if shots = left; len(left) > 0 && !sleep.For(ctx, retryPause) {
			return fmt.Errorf("no leader answered %d of %d requests of the kind %s: %w", len(left), n, cmd, cmp.Or(err, ctx.Err()))
		}
	}
	if !taken {
		return fmt.Errorf("all %d requests of the kind %s were refused", n, cmd)
	}
	return nil
}

// volley sends all the shots to the leader of the first, and waits for no reply between them. Those that fail have none.
func (w *Workload) volley(ctx context.Context, shots []shot) (replies []any, err error) {
	replies = make([]any, len(shots))
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	place, err := w.db.GetPDClient().GetRegion(ctx, []byte(shots[0].key))
	if err != nil || place == nil || place.Leader == nil {
		return replies, err
	}
	store, err := w.db.GetPDClient().GetStore(ctx, place.Leader.StoreId)
	if err != nil {
		return replies, err
	}
	conn, err := pdconn.Dial(store.GetAddress(), nil)
	if err != nil {
		return replies, err
	}
	defer conn.Close()
	stream, err := tikvpb.NewTikvClient(conn).BatchCommands(ctx)
	if err != nil {
		return replies, err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()
	sending.Go(func() {
		var batch tikvpb.BatchCommandsRequest
		for i, s := range shots {
			tikvrpc.AttachContext(s.request, kvrpcpb.Context{RegionId: place.Meta.Id, RegionEpoch: place.Meta.RegionEpoch, Peer: place.Leader})
			batch.Requests, batch.RequestIds = append(batch.Requests, s.request.ToBatchCommandsRequest()), append(batch.RequestIds, uint64(i))
			if len(batch.Requests) == volleyBatch || i == len(shots)-1 {
				if stream.Send(&batch) != nil { // Recv says why.
					return
				}
				batch = tikvpb.BatchCommandsRequest{}
			}
		}
	})
	for answered := 0; answered < len(shots); {
		batch, err := stream.Recv()
		if err != nil {
			return replies, err
		}
		for i, id := range batch.RequestIds {
			reply, err := tikvrpc.FromBatchCommandsResponse(batch.Responses[i])
			if err != nil {
				return replies, err
			}
			if refusal, err := reply.GetRegionError(); refusal == nil && err == nil {
				replies[id] = reply.Resp
			}
		}
		answered += len(batch.RequestIds)
	}
	return replies, nil
}
