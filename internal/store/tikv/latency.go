package tikv

import (
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

// timeCommit records how long a call that writes has taken to be answered.
func (p *pending) timeCommit() {
	var label string
	switch req := p.call.decoded.(type) {
	case *kvrpcpb.PrewriteRequest:
		if label = "prewrite"; txn.IsPart(req) {
			label = "sequenced"
		}
	case *kvrpcpb.CommitRequest:
		label = "commit"
	}
	if l := p.stream.ledger; label != "" && l.Commits != nil {
		l.Commits.WithLabelValues(label).Observe((time.Since(l.began) - p.arrived).Seconds())
	}
}
