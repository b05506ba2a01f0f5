package sim

import (
	"bytes"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/internal/store/mvcc"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// auditedPrewrite holds what a store decides, from what it looked up earlier, to what its engine has at that moment.
func (w *world) auditedPrewrite(req *kvrpcpb.PrewriteRequest) txn.Command {
	c, start := txn.Prewrite(req), timestamp.TS(req.StartVersion)
	evaluate := c.Eval
	c.Eval = func(r *txn.Range) txn.Outcome {
		out := evaluate(r)
		reply, _ := out.Reply.(*kvrpcpb.PrewriteResponse)
		if r.Past == nil || reply == nil {
			return out
		}
		view := r.Applier.Engine.View()
		defer view.Close()
		for _, m := range req.Mutations {
			_, exists, err := mvcc.Get(view, m.Key, start)
			must(err)
			locks := out.Effects != nil && slices.ContainsFunc(out.Effects.Writes, func(w txn.Write) bool { return bytes.Equal(w.Key, m.Key) })
			refused := len(reply.Errors) > 0 && bytes.Equal(reply.Errors[0].GetAlreadyExist().GetKey(), m.Key)
			switch inserts := locks && m.Op == kvrpcpb.Op_Insert; {
			case inserts && exists, refused && !exists:
				object("an insert is misjudged: whether %q has a value at %d is %t", m.Key, start, exists)
			case inserts:
				w.count("inserts taken", 1)
			case refused:
				w.count("inserts refused", 1)
			}
			if locks {
				must(mvcc.Changes(view, span.Key(m.Key), start, timestamp.Max, func(later change.Change) bool {
					object("a conflict is missed: %d locks %q, which has changed at %d", start, m.Key, later.TS)
					return false
				}))
			}
		}
		return out
	}
	return c
}
