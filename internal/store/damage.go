package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
)

// A store with a damaged table still has good copies of most of its ranges, and other stores may be
// damaged or down too. So it gives up its data only once it has seen the cluster work without it. Until then it
// serves, and ends if it is asked for what it cannot read.
//
// It looks while it is stopped. Of two damaged stores that share a range, only the one that stopped first can
// then see that range with a quorum, so they are replaced one after the other. If all three of a range's stores
// are damaged, any of them may have its last good copy, and none gives that up.
const (
	// absenceTime is how long it stays stopped for that.
	absenceTime = 5 * time.Second
	absencePoll = 50 * time.Millisecond
)

// errLeaving ends a damaged store, so that its next start looks whether it is needed.
var errLeaving = errors.New("the store has a damaged table")

// checkDamage reports whether the store must run with a damaged table. If it need not, that is a lostDiskError.
func (p *process) checkDamage(ctx context.Context) (damaged bool, err error) {
	if damaged, err = engine.Marked(p.watchedFS(), p.dataDir()); !damaged {
		return false, err
	}
	if p.clusterWorksWithoutStore(ctx) {
		return false, &lostDiskError{reason: "it has a damaged table, and every range has a quorum without it"}
	}
	p.node.Log.Warn("this store has a damaged table, but keeps its data and serves, since some range may need it; " +
		"it rejoins as a new store once every range has three replicas on stores that are up, and one on an undamaged store")
	return true, nil
}

// clusterWorksWithoutStore reports whether every range has had a quorum since the call began, and has an undamaged store.
func (p *process) clusterWorksWithoutStore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, absenceTime)
	defer cancel()
	since, err := p.link.Timestamp(ctx)
	for err == nil && sleep.For(ctx, absencePoll) {
		if p.replicationSince(ctx, since).GetHasSoundCopy() {
			return true
		}
	}
	return false
}

// leaveOnceSpared ends a damaged store when the cluster seems whole. The pause is
// random so that two such stores do not always stop together.
func (s *store) leaveOnceSpared() {
	for {
		since, err := s.link.Timestamp(s.ctx)
		if err != nil || !s.pause(absenceTime/2+rand.N(2*absenceTime)) {
			return
		}
		if health := s.replicationSince(s.ctx, since); health.GetFullyReplicated() && health.HasSoundCopy {
			s.handOver()
			s.end(errLeaving)
		}
	}
}
