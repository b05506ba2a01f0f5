package pdconn

import (
	"sync/atomic"
	"time"
)

const (
	// The favourite node may take hedgeFactor times as long as answers usually do before the others are asked, within these bounds.
	hedgeFactor               = 3
	hedgeDelay, maxHedgeDelay = 50 * time.Millisecond, 500 * time.Millisecond
	// Each answer counts for one part in answerWeight of what is usual.
	answerWeight = 8
)

// An answerTime is how long control usually takes, from when the node that answers was asked. A silent favourite
// therefore does not raise it. When all nodes are slow, asking all of them would only triple their work.
type answerTime struct{ usual atomic.Int64 }

func (a *answerTime) observe(took time.Duration) {
	a.usual.Add((int64(min(took, maxHedgeDelay)) - a.usual.Load()) / answerWeight)
}

func (a *answerTime) hedgeAfter() time.Duration {
	return min(max(hedgeFactor*time.Duration(a.usual.Load()), hedgeDelay), maxHedgeDelay)
}
