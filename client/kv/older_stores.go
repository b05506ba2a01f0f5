package kv

import (
	"context"
	"encoding/binary"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/committer"
)

// askOlderStore takes a part or a probe in TiKV's protocol to a store that lacks the commit call, as during an upgrade.
func (db *DB) askOlderStore(ctx context.Context, address string, kind commitcall.Kind, body []byte) (reply committer.Reply, err error) {
	var req *tikvrpc.Request
	switch kind {
	case commitcall.Part:
		part, err := commitcall.DecodePart(body)
		if err != nil {
			return reply, err
		}
		req = tikvrpc.NewRequest(tikvrpc.CmdPrewrite, part, *part.Context)
	case commitcall.ScanLock:
		probe := &kvrpcpb.ScanLockRequest{}
		if err := probe.Unmarshal(body); err != nil {
			return reply, err
		}
		req = tikvrpc.NewRequest(tikvrpc.CmdScanLock, probe, *probe.Context)
	default: // Its caller has TiKV's client send it.
		return committer.Reply{Outcome: commitcall.Unknown}, nil
	}
	resp, err := db.stock.GetTiKVClient().SendRequest(ctx, address, req, tikv.ReadTimeoutShort)
	if err != nil {
		return reply, err
	}
	misrouted, err := resp.GetRegionError()
	if err != nil {
		return reply, err
	}
	for _, r := range misrouted.GetEpochNotMatch().GetCurrentRegions() { // TiKV's client has decoded their bounds.
		r.StartKey, r.EndKey = encodeBound(r.StartKey), encodeBound(r.EndKey)
	}
	reply.Outcome = commitcall.Answered
	if part, ok := resp.Resp.(*kvrpcpb.PrewriteResponse); ok {
		if reply.Outcome = commitcall.OutcomeOf(part); reply.Outcome == commitcall.Committed {
			reply.Body = binary.BigEndian.AppendUint64(nil, part.OnePcCommitTs)
			return reply, nil
		}
	}
	reply.Body, err = resp.Resp.(interface{ Marshal() ([]byte, error) }).Marshal()
	return reply, err
}

func encodeBound(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return codec.EncodeBytes(nil, key)
}
