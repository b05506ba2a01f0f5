package kv

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/rangefeed/rangefeed/internal/commitcall"
	"github.com/rangefeed/rangefeed/internal/sequence"
)

func TestOnlyAnOverloadsRefusalLengthensTheWriteTimeout(t *testing.T) {
	for text, longer := range map[string]bool{shedText: true, sequence.Dropped: false, sequence.Unavailable: false, commitcall.RestartedText: false} {
		var store signs
		store.note(&tikvrpc.Response{Resp: &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{{Retryable: text}}}})
		if got := store.writeTimeout(); got > writeTimeout != longer {
			t.Errorf("after %q the timeout is %s", text, got)
		}
	}
}
