package kv

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc/metadata"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// maxLookUps may be under way. That finds thousands of ranges a second, and leaves control's connections room for timestamps.
	maxLookUps = 32
	// One that takes longer than maxTurn no longer counts. Control holds a look-up of keys that no store has reported.
	maxTurn = 125 * time.Millisecond
	// answersKept are offered to the callers that have waited.
	answersKept = 1024
)

// lookUps is a PD client whose callers take turns, and take another's answer if that came while they waited.
// The stock client asks control once for each caller that misses its cache, however many want the same range.
type lookUps struct {
	pd.Client
	// The look-ups that control may hold have turns of their own, or the callers of one dead range would take them all.
	turns, heldTurns chan struct{}
	strays           strays
	// repeated is told of each look-up that finds no range, or one that was found lately.
	repeated func()

	mu      sync.Mutex
	count   int
	answers [answersKept]*router.Region // Each is at its count modulo answersKept, and is never handed out itself.
}

func newLookUps(stock pd.Client) *lookUps {
	return &lookUps{Client: stock, repeated: func() {}, turns: make(chan struct{}, maxLookUps), heldTurns: make(chan struct{}, maxLookUps)}
}

// GetRegion implements pd.Client.
func (l *lookUps) GetRegion(ctx context.Context, key []byte, opts ...opt.GetRegionOption) (*router.Region, error) {
	if l.answerSince(0, key) != nil {
		l.repeated()
	}
	found, err := l.inTurn(metadata.AppendToOutgoingContext(ctx, pb.AtOnceHeader, pb.AtOnce), l.turns, key, opts)
	if err != nil {
		return found, err
	}
	var meta *metapb.Region
	if found != nil {
		meta = found.Meta
	}
	switch {
	case rollingBack() && l.strays.tooMany(meta.GetId()):
		// The stock client would try again after an error, but gives up on a range that has no replicas.
		return &router.Region{Meta: &metapb.Region{}}, nil
	case meta == nil:
		l.repeated()
		return l.inTurn(ctx, l.heldTurns, key, opts)
	}
	return found, nil
}

func (l *lookUps) inTurn(ctx context.Context, turns chan struct{}, key []byte, opts []opt.GetRegionOption) (*router.Region, error) {
	l.mu.Lock()
	came := l.count
	l.mu.Unlock()
	endTurn, err := takeTurn(ctx, turns, maxTurn)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	if found := l.answerSince(came, key); found != nil {
		return copyOf(found), nil
	}
	found, err := l.Client.GetRegion(ctx, key, opts...)
	if err == nil && found != nil && found.Meta != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.answers[l.count%answersKept] = copyOf(found)
		l.count++
	}
	return found, err
}

func (l *lookUps) answerSince(came int, key []byte) *router.Region {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := l.count - 1; i >= max(came, l.count-answersKept); i-- {
		found := l.answers[i%answersKept]
		if start, end := found.Meta.StartKey, found.Meta.EndKey; bytes.Compare(start, key) <= 0 && (len(end) == 0 || bytes.Compare(key, end) < 0) {
			return found
		}
	}
	return nil
}

// copyOf copies as much as the stock client changes, which decodes the bounds and filters the peers in place.
func copyOf(r *router.Region) *router.Region {
	meta := *r.Meta
	meta.StartKey, meta.EndKey = bytes.Clone(meta.StartKey), bytes.Clone(meta.EndKey)
	meta.Peers = append([]*metapb.Peer(nil), meta.Peers...)
	return &router.Region{Meta: &meta, Leader: r.Leader}
}
