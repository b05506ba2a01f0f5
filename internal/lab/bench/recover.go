package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	recoveryTimeout = 5 * time.Minute

	factRecovery  = "the recovery:"
	factConfirmed = "ms from its confirmation:"
)

var recoverScenario = Scenario{
	Name: "recover", About: "under the load, two stores are lost for good, and the ranges that they shared are recovered", NeedsOwnCluster: true,
	resize: lasting(10), acts: steady, afterwards: (*stage).recoverUnderLoad,
	setUp: func(st *stage) error {
		if st.cfg.Local.Stores < replicas+2 || st.cfg.Local.Captures == 0 {
			return fmt.Errorf("this scenario loses two stores and then reads the feed: give it at least --stores %d and --captures 1", replicas+2)
		}
		return nil
	},
	summarize: func(_ *stage, s *summary) {
		s.table()
		s.line("That history ends before the loss.")
		s.facts(factRecovery)
		s.facts(factConfirmed)
	},
}

// recoverUnderLoad goes on with the run's load in a session of its own. That session's
// history is not checked, since a recovery may lose commits.
func (st *stage) recoverUnderLoad(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	plan := st.plan
	plan.Start, plan.Seconds = time.Time{}, int(recoveryTimeout.Seconds())
	load, err := Join(ctx, st.target, plan)
	if err != nil {
		return err
	}
	defer load.Finish()
	writers, ctx := errgroup.WithContext(ctx)
	for i := range plan.Generators {
		writers.Go(func() error { return load.Generate(ctx, i, st.cfg.Writing) })
	}
	load.sleepUntil(ctx, warmUpSeconds)
	if err = st.timeRecovery(ctx, load); err != nil {
		err = fmt.Errorf("recover the ranges: %w", errors.Join(err, context.Cause(ctx)))
	}
	cancel()
	_ = writers.Wait() // One that failed by itself has ended the recovery, with that cause.
	return err
}

func (st *stage) timeRecovery(ctx context.Context, load *Session) error {
	position := timestamp.TS(load.probed.Load())
	lost, err := st.loseQuorum(ctx)
	if err != nil {
		return err
	}
	confirmed := time.Now()
	reached := func(step string) { st.note(factConfirmed+" "+step, float64(time.Since(confirmed).Milliseconds())) }
	done, err := st.admin.RecoverRanges(ctx, client.RecoverOptions{Lost: lost, Confirm: true})
	if err != nil {
		return err
	}
	st.note(factRecovery+" ranges", float64(len(done.Gaps)))

	feed := client.Options{From: &position, Until: new(position)}
	for _, loss := range done.Losses {
		feed.AcceptLoss, *feed.Until = append(feed.AcceptLoss, loss.ID), max(*feed.Until, loss.Until+1)
	}
	if checkpoint, err := st.readWhile(ctx, "recovery", feed, func(client.Change) error { return nil }); checkpoint < *feed.Until {
		return errors.Join(errors.New("the feed ended without a checkpoint above the loss"), err)
	}
	reached("to a checkpoint above the loss")

	if err := st.awaitPlan(ctx, lost, func(p client.RangeRecovery) bool { return len(p.Gaps)+p.Uncopied == 0 }); err != nil {
		return err
	}
	reached("until every range took writes")

	for committed := load.committed.Load(); sleep.For(ctx, time.Second); committed = load.committed.Load() {
		if 10*int(load.committed.Load()-committed) >= 9*load.plan.Rate {
			reached("until a second had committed nine tenths of the rate")
			return nil
		}
	}
	return errors.New("the commits never came back to their rate")
}

// loseQuorum kills two stores of one range, and returns their ids once control offers to recover without them.
func (st *stage) loseQuorum(ctx context.Context) ([]uint64, error) {
	status, err := st.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	ranges, err := st.admin.Ranges(ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	lost := ranges[len(ranges)/2].Voters[:2]
	for _, store := range status.Stores {
		for _, n := range st.cluster.Stores {
			if n.Addr() == store.Address && slices.Contains(lost, store.ID) {
				n.Kill()
			}
		}
	}
	return lost, st.awaitPlan(ctx, lost, func(p client.RangeRecovery) bool { return len(p.Gaps) > 0 })
}

func (st *stage) awaitPlan(ctx context.Context, lost []uint64, met func(client.RangeRecovery) bool) error {
	for {
		plan, err := st.admin.RecoverRanges(ctx, client.RecoverOptions{Lost: lost})
		if err == nil && met(plan) {
			return nil
		} else if !sleep.For(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("the last plan had %d ranges to recover and %d to copy", len(plan.Gaps), plan.Uncopied), err)
		}
	}
}
