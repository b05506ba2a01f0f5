package quorum

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/rangefeed/rangefeed/internal/disk"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	// decideInterval is how often a node that waits asks its peers again.
	decideInterval = 50 * time.Millisecond
	// tickInterval is how often a member's age rises.
	tickInterval = 500 * time.Millisecond
	// patience is how long a node waits before it logs why, and then between logs.
	patience, complainInterval = 2 * time.Second, 30 * time.Second
)

// live starts a member and runs it until ctx ends or it is removed.
func (q *Quorum) live(ctx context.Context) error {
	m, err := q.join(ctx)
	if err != nil {
		return err
	}
	q.set(intact, "it waits for a quorum of control nodes")
	q.member.Store(m)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer q.stopEtcd(m)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() { m.keepCompacting(ctx) })
	wg.Go(func() {
		m.catchUp(ctx)
		if m.caughtUp.Load() {
			q.deleteRetired()
		}
	})

	tick := time.NewTicker(tickInterval)
	defer tick.Stop()
	for complain := q.complainer(); ; {
		// A lone node has no witness, and needs only to show that it once had a log.
		if len(q.others) > 0 || q.hello().Age.Ticks == 0 {
			if err := q.save(func(id *identity) { q.tick(id, m) }); err != nil {
				return err
			}
		}
		if q.HasLeader() {
			complain = q.complainer()
		} else {
			complain(q.whyNoQuorum())
		}
		select {
		case <-tick.C:
		case <-m.Server.StopNotify():
			q.set(behind, "its member of etcd was removed")
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (q *Quorum) tick(id *identity, m *member) {
	id.Age.Ticks++
	if m.caughtUp.Load() {
		id.Met = q.peerRuns()
	}
}

func (m *member) catchUp(ctx context.Context) {
	for {
		if m.Server.Lead() != 0 && m.Server.LinearizableReadNotify(ctx) == nil {
			m.caughtUp.Store(true)
			return
		}
		if !sleep.For(ctx, retryPause) {
			return
		}
	}
}

// deleteRetired deletes what startOver set aside, once this member has all that is committed.
func (q *Quorum) deleteRetired() {
	if err := disk.DeleteRetired(q.cfg.Dir, clusterID(q.hello().Founders)); err != nil {
		q.cfg.Log.Warn("cannot delete retired data, which is no longer needed", "error", err)
	}
}

func (q *Quorum) whyNoQuorum() string {
	lost := 0
	for _, peer := range q.others {
		if h := q.hearing(peer); h.fresh() && h.State != intact {
			lost++
		}
	}
	if 2*lost > q.Size() {
		return majorityLost
	}
	return "it waits for a quorum of control nodes"
}

// complainer returns a function that records what the node waits for, and logs
// it if the wait goes on.
func (q *Quorum) complainer() func(why string) {
	next := time.Now().Add(patience)
	logged := ""
	return func(why string) {
		q.mu.Lock()
		q.waiting = why
		q.mu.Unlock()
		if time.Now().After(next) || logged != "" && logged != why {
			next, logged = time.Now().Add(complainInterval), why
			q.cfg.Log.Warn("this control node is not serving: " + why)
		}
	}
}

func (q *Quorum) set(s state, waiting string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.state, q.waiting = s, waiting
}

// beginRun shows the peers where this node's log ends, and that it has yet to start etcd on it.
func (q *Quorum) beginRun() {
	end := readLogEnd(q.etcdDir())
	q.mu.Lock()
	defer q.mu.Unlock()
	if end.Index > 0 {
		end.Run, end.Met = rand.Uint64()|1, q.disk.Met
	}
	q.log, q.started = end, false
}

func (q *Quorum) setStarted(started bool) (was bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	was, q.started = q.started, started
	return was
}

// join waits until it is safe to start etcd, and does.
func (q *Quorum) join(ctx context.Context) (*member, error) {
	complain := q.complainer()
	firstTerm, first := uint64(0), true
	q.beginRun()
	for ctx.Err() == nil {
		peers := q.askAll(ctx)
		if first && len(peers) > 0 {
			first = false
			for _, p := range peers {
				firstTerm = max(firstTerm, p.Term)
			}
		}
		d := decide(q.hello(), q.Size(), peers, firstTerm)
		if d.behind && q.hello().State == intact {
			q.set(behind, d.why)
		}
		// A node announces that it will resume, and then asks again. So of two that decide
		// at the same moment, at least one takes the other into account.
		announced := q.setStarted(d.action == resume)
		if d.action == resume && !announced {
			continue
		}
		if d.action == resume && len(peers) > 0 {
			if err := q.meet(peers); err != nil {
				return nil, err
			}
		}
		m, err := q.act(ctx, d)
		if m != nil || err != nil {
			return m, err
		}
		if d.why != "" {
			complain(d.why)
		}
		sleep.For(ctx, decideInterval)
	}
	return nil, ctx.Err()
}

// act returns neither a member nor an error if the node should decide again.
func (q *Quorum) act(ctx context.Context, d decision) (*member, error) {
	clusterState := embed.ClusterStateFlagExisting
	switch d.action {
	case wait:
		return nil, nil
	case stranger:
		return nil, fmt.Errorf("%s belongs to another cluster than the other control nodes: use this node's own directory, or an empty one", q.cfg.Dir)
	case passOn:
		_ = q.post(ctx, d.peer, passOnPath, &struct{}{}) // The next hellos show whether it worked.
		return nil, nil
	case found:
		clusterState = embed.ClusterStateFlagNew
		if err := q.startOver(d.founders, age{}); err != nil {
			return nil, err
		}
	case rejoin:
		var admitted age
		if err := q.post(ctx, d.peer, readmitPath, &admitted); err != nil {
			q.cfg.Log.Debug("not readmitted yet", "error", err)
			return nil, nil
		}
		q.cfg.Log.Warn("rejoining as a new member", "why", d.why)
		if err := q.startOver(d.founders, admitted); err != nil {
			return nil, err
		}
	case resume:
	}
	m, err := q.startEtcd(clusterState)
	if err == nil {
		return m, nil
	}
	if _, isFile := errors.AsType[*os.PathError](err); isFile || len(q.others) == 0 {
		return nil, fmt.Errorf("cannot start on %s; is the disk full or damaged? %w", q.cfg.Dir, err)
	}
	q.cfg.Log.Warn("cannot start etcd, and will rejoin as a new member", "error", err)
	q.set(behind, "etcd did not start")
	return nil, nil
}

// startOver sets etcd's data aside, and then takes on a new age. The data is not deleted
// yet, because the other nodes may be lost before this one has copied theirs.
func (q *Quorum) startOver(founders []uint64, a age) error {
	kept, err := disk.Retire(q.cfg.Dir, etcdDirName, clusterID(q.hello().Founders))
	if err != nil {
		return err
	}
	q.beginRun()
	if kept != "" {
		q.cfg.Log.Warn("set this control node's data aside", "kept", kept)
	}
	return q.save(func(id *identity) { id.Peers, id.Founders, id.Age = q.cfg.Peers, founders, a })
}
