package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A store with a damaged table still has good copies of most of its ranges, and other stores may be
// damaged or down too. So it gives up its data only once it has seen the cluster work without it. Until then it
// serves, and ends if it is asked for what it cannot read.
//
// It looks while it is stopped. Of two damaged stores that share a range, only the one that stopped first can
// then see that range with a quorum, so they are replaced one after the other. If all three of a range's stores
// are damaged, any of them may have its last good copy, and none gives that up.
//
// The others may have damage that no read has met. So control has them read all of their tables first.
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
		"it rejoins as a new store once every range has three replicas on stores that are up, and is led by one that has checked its tables")
	return true, nil
}

// clusterWorksWithoutStore reports whether every range has had a quorum since the call began, and has a leader whose tables are sound.
func (p *process) clusterWorksWithoutStore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, absenceTime)
	defer cancel()
	since, err := p.link.Timestamp(ctx)
	if err != nil {
		return false
	}
	for damagedAt := p.damagedAt(since); sleep.For(ctx, absencePoll); {
		if p.replicationSince(ctx, since, damagedAt).GetHasSoundCopy() {
			return true
		}
	}
	return false
}

// damagedAt returns the first timestamp that was taken after the damage was found. It outlasts restarts,
// which may come faster than the other stores can read their tables.
func (p *process) damagedAt(now timestamp.TS) timestamp.TS {
	return timestamp.TS(engine.DateMark(p.watchedFS(), p.dataDir(), uint64(now)))
}

// checkOnOrder reads all tables whenever a damaged store needs to know that they are sound.
// If they are not, this store is a damaged one from then on.
func (s *store) checkOnOrder() {
	for !s.damaged.Load() {
		select {
		case since := <-s.link.Checks():
			if uint64(since) > s.checkedSince.Load() {
				s.check(since)
			}
		case <-s.ctx.Done():
			return
		}
	}
	s.leaveOnceSpared()
}

func (s *store) check(since timestamp.TS) {
	s.node.Log.Info("checking all tables, since another store is damaged")
	switch err := s.disk.Check(s.ctx); {
	case err == nil:
		s.checkedSince.Store(uint64(since))
	case errors.Is(err, engine.ErrDamagedTable):
		s.node.Log.Warn("this store is damaged too, and rejoins as a new store once no range needs its data", "error", err)
		s.damaged.Store(true)
	case s.ctx.Err() == nil:
		s.node.Log.Warn("cannot check all tables, so the damaged store keeps its data", "error", err)
		s.pause(absenceTime)
	}
	s.reportSoon()
}

// leaveOnceSpared ends a damaged store when the cluster seems whole. The pause is
// random so that two such stores do not always stop together.
func (s *store) leaveOnceSpared() {
	for {
		since, err := s.link.Timestamp(s.ctx)
		if err != nil || !s.pause(absenceTime/2+rand.N(2*absenceTime)) {
			return
		}
		if health := s.replicationSince(s.ctx, since, s.damagedAt(since)); health.GetFullyReplicated() && health.HasSoundCopy {
			s.handOver()
			s.end(errLeaving)
		}
	}
}
