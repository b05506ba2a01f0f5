package pdconn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/sequence"
)

// adviceLife is how long a writer goes by what control has said, before it asks again.
const adviceLife = 5 * time.Second

// Advice is the commit protocol that the cluster tells its writers to use. Both are always correct,
// so it may be out of date. It is safe for concurrent use, and asks nothing while it is not used.
type Advice struct {
	conn      *Conn
	sequenced atomic.Bool
	askedAt   atomic.Pointer[time.Time] // Nil if the writer has chosen.
}

// Advice asks control how to commit, unless the writer has chosen a protocol. If there is no answer, it begins with two phases.
func (c *Conn) Advice(ctx context.Context, chosen sequence.Protocol) *Advice {
	a := &Advice{conn: c}
	if chosen != "" {
		a.sequenced.Store(chosen == sequence.Sequenced)
		return a
	}
	a.askedAt.Store(new(time.Now()))
	a.ask(ctx)
	return a
}

// Sequenced reports whether to send transactions as parts. It never waits.
func (a *Advice) Sequenced() bool {
	if at := a.askedAt.Load(); at != nil && time.Since(*at) > adviceLife && a.askedAt.CompareAndSwap(at, new(time.Now())) {
		go a.ask(context.Background()) // It ends within callTimeout, or when the Conn closes.
	}
	return a.sequenced.Load()
}

// settings is the one reply of the PD protocol that has no header.
type settings struct{ pdpb.LoadGlobalConfigResponse }

func (*settings) GetHeader() *pdpb.ResponseHeader { return nil }

func (a *Advice) ask(ctx context.Context) {
	var reply settings
	err := a.conn.Invoke(ctx, "/pdpb.PD/LoadGlobalConfig", &pdpb.LoadGlobalConfigRequest{Names: []string{sequence.ProtocolSetting}}, &reply)
	if err == nil || status.Code(err) == codes.Unimplemented {
		a.sequenced.Store(slices.ContainsFunc(reply.Items, func(item *pdpb.GlobalConfigItem) bool {
			return item.GetName() == sequence.ProtocolSetting && item.GetValue() == sequence.Sequenced.String()
		}))
	}
}
