package sink

import (
	"context"
	"errors"
	"fmt"

	"github.com/rangefeed/rangefeed/client"
)

// ErrNumbersUnknown tells a Poster that the cluster has forgotten its last commits, so it must begin a new sequence of numbers.
var ErrNumbersUnknown = errors.New("the cluster has no record of which numbers the last stream has used")

// A numberGuard keeps a destination with Needs.Numbered from giving one number to two events.
//
// Its progress is kept apart from its readers, so a copy of that progress may reach the same readers as the original.
// Only the cluster sees both. So a number is sent only once the cluster has reserved it, by a compare-and-set from the
// id of the commit before. Each report of an owner carries that condition, so one that fails it supersedes nobody.
type numberGuard struct {
	*lossGuard

	refusedOwner string // That of the progress which the last connection found superseded.
}

// checkLatest fails if a later instance than p's owner has run from a copy of p. If the cluster has forgotten the sink, it begins a new sequence.
func (g *numberGuard) checkLatest(ctx context.Context, p Progress) (Progress, error) {
	if !g.needs.Numbered || p.Owner == "" {
		return p, nil
	}
	question := questionOf(g.cfg.Consumer(), p)
	question.Started, question.Length = p.OwnerStarted, new(uint64(0)) // A cluster that knows of any commit refuses this length.
	switch answer := g.source.ReportSink(ctx, question); {
	case hasCode(answer, client.SinkSuperseded) && g.refusedOwner != p.Owner: // That instance may have taken this very progress since it was read.
		g.refusedOwner = p.Owner
		return p, errSuperseded
	case hasCode(answer, client.SinkSuperseded):
		return p, Fatal(fmt.Errorf("the sink's progress has been set back or left behind, since a later sink has run from another copy of it; "+
			"it would give new events the numbers of earlier ones, so go on from that copy, or start a sink with a new --name and then run `rangefeed consumer delete %s`; "+
			"only if that sink posted to another endpoint, stop it, run that command, and start this one again", g.cfg.Consumer()))
	case ctx.Err() == nil && !g.owner.claimed && !hasCode(answer, client.SinkRecordsLost):
		g.cfg.Log.Warn("beginning a new stream", "because", ErrNumbersUnknown)
		p.Renumbered++
	}
	return p, ctx.Err()
}

// probe comes before a claim, so that an instance which cannot reach the readers leaves alone one that can.
func (g *numberGuard) probe(ctx context.Context, w Writer) error {
	if poster, ok := w.(Poster); ok && !g.owner.claimed {
		return poster.Probe(ctx)
	}
	return nil
}

// noteCommit must come before the reports say that this instance owns the progress. It returns nil unless w numbers its events.
func (g *numberGuard) noteCommit(w Writer) *client.SinkCommit {
	poster, ok := w.(Poster)
	if !ok {
		return nil
	}
	commit, length := poster.Stored()
	g.reporter.noteCommit(commit, length)
	return &commit
}

// announce is Session.Announce. Readers of numbered events must not get a commit that the cluster has turned away.
func (g *numberGuard) announce(ctx context.Context, w Writer, length uint64) error {
	err := g.lossGuard.announce(ctx, length, g.noteCommit(w))
	_, refused := errors.AsType[*client.RefusedError](err)
	switch {
	case !g.needs.Numbered && refused: // Holding the name deals with it.
		return nil
	case !g.needs.Numbered:
		return err
	case isNameTaken(err):
		return Fatal(&nameTakenError{name: g.cfg.Name})
	case g.reporter.isSuperseded():
		return errSuperseded
	case hasCode(err, client.SinkRecordsLost):
		return g.explainRefusal(ctx, length)
	}
	return err
}

// explainRefusal tells a cluster that has given a commit's place to another from one that has forgotten those before it.
func (g *numberGuard) explainRefusal(ctx context.Context, length uint64) error {
	own := g.reporter.current()
	question := questionOf(own.Name, Progress{Destination: own.Destination, Formerly: own.Formerly})
	question.Length = new(measure(length-1, true))
	if answer := g.source.ReportSink(ctx, question); hasCode(answer, client.SinkRecordsLost) {
		return g.lostTogether("the cluster knows of a commit from another copy of it")
	} else if answer != nil {
		return answer
	}
	g.cfg.Log.Warn("beginning a new stream", "because", ErrNumbersUnknown)
	return ErrNumbersUnknown
}

// release follows a claim, and lets the readers have the stored commit and all later ones. An earlier instance with a
// copy of the progress can commit until the cluster has heard of this one, so the length is checked again after that.
// That is all the check that a cluster before version 3 allows.
func (g *numberGuard) release(ctx context.Context, w Writer, p Progress) error {
	poster, ok := w.(Poster)
	if !ok {
		return nil
	}
	if err := g.reporter.holdName(ctx); err != nil {
		return Fatal(err)
	}
	if err := g.checkLength(ctx, w, p); err != nil {
		return err
	}
	return poster.Release(ctx)
}
