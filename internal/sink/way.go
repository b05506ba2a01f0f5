package sink

import (
	"context"
	"time"
)

// An instance takes over by a commit, which fails if the owner has committed since the instance read the progress. An owner that
// commits more often than a connection takes would always win. So the loser asks it, through the cluster, to stand still for a while.
// See journal/bugs/a-busy-sink-could-not-be-replaced.md.

// An instance may fail for reasons of its own, and must then not keep the owner from its work. So the time from one of
// its requests to the next doubles, from twice the while that it has asked for up to maxWaySpacing times that.
const maxWaySpacing = 16

type wayRequests struct {
	spacing int
	next    time.Time
}

// askForWay follows a connection that has failed after some time.
func (r *runner) askForWay(ctx context.Context, took time.Duration) {
	if r.owner.claimed || !r.owner.contended || time.Now().Before(r.way.next) {
		return
	}
	// The owner must hear of it, and end a commit. This instance may just have begun an attempt, and then needs a pause and a whole one.
	while := attendInterval + maxRetryPause + 3*took
	r.way.spacing = min(max(2*r.way.spacing, 2), maxWaySpacing)
	r.way.next = time.Now().Add(time.Duration(r.way.spacing) * while)
	ctx, cancel := context.WithTimeout(ctx, attendInterval)
	defer cancel()
	if err := r.source.AskForWay(ctx, r.cfg.Consumer(), r.owner.started, while); err != nil {
		r.cfg.Log.Warn("a running copy cannot be asked to make way; if this one does not get to take over, stop that one", "error", err)
	}
}

// giveWay stands still while a later instance wants that. It comes before a connection and after a commit, so no work is lost or left open.
func (r *runner) giveWay(ctx context.Context) {
	for logged := false; ctx.Err() == nil && r.interruption() == nil; logged = true {
		until := r.attendant.givesWayUntil.Load()
		if until == nil || !time.Now().Before(*until) {
			return
		}
		if !logged {
			r.cfg.Log.Info("standing still, so that a later copy can take over", "for", time.Until(*until).Round(time.Millisecond))
			r.reporter.noteWait(awaitsSuccessor)
		}
		wait(ctx, min(time.Until(*until), standbyPause), nil)
	}
}
