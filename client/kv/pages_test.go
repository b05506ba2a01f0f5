package kv_test

import (
	"context"
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/client/kv"
)

func TestReadsShrinkToFitAReplyAndAScanEndsWithItsContext(t *testing.T) {
	onBothWires(t, func(t *testing.T, s site) {
		db, _ := s.connect(t, kv.Sequenced, nil)
		tamper := s.intercept(t, db)
		_, err := db.Write(t.Context(), puts("1", "a", "b", "c", "u", "v")...)
		succeed(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tooLarge := &kvrpcpb.KeyError{Abort: "the reply would be over 192 MiB; read fewer keys at a time"}
		down := false
		tamper(func(req *tikvrpc.Request, send sending) (*tikvrpc.Response, error) {
			switch {
			case req.Type == tikvrpc.CmdScan && down:
				cancel()
				return nil, errLost
			case req.Type == tikvrpc.CmdScan && req.Scan().Limit > 1:
				return &tikvrpc.Response{Resp: &kvrpcpb.ScanResponse{Error: tooLarge}}, nil
			case req.Type == tikvrpc.CmdBatchGet && len(req.BatchGet().Keys) > 1:
				return &tikvrpc.Response{Resp: &kvrpcpb.BatchGetResponse{Error: tooLarge}}, nil
			}
			return send()
		})
		expectValues(t, db, map[string]string{"a": "1", "b": "1", "c": "1", "v": "1"}, "d")
		txn, err := db.Begin(ctx)
		succeed(t, err)
		rows := ""
		each := func(key, value []byte) bool {
			rows += string(key) + string(value)
			return true
		}
		succeed(t, errors.Join(txn.Set([]byte("n"), nil), txn.Set([]byte("z"), nil), txn.Delete([]byte("b")), txn.Scan(ctx, nil, nil, each)))
		if rows != "a1c1nu1v1z" {
			t.Errorf("the scan gave %s", rows)
		}
		down = true
		if err := txn.Scan(ctx, nil, nil, each); !errors.Is(err, context.Canceled) {
			t.Errorf("a scan whose context had ended gave %v", err)
		}
	})
}
