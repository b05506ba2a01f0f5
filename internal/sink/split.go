package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/client"
)

// The keys of partition I of N are exactly those of I, I+N, I+2N and so on of any multiple of N. So each of those can go on from
// a copy of its parent's progress, and the destination's data stays as it is. The rules:
//
//  1. A parent is split only once an instance has checked it, and while it has nothing to finish or to repeat.
//  2. To the cluster the children are new destinations, so they inherit no order and no count that is about other keys.
//  3. A ledger from before the split knows nothing of its children's discards. So the cluster takes the split for a discard
//     before the destination commits it, and refuses every earlier backup until the user has vouched for that.
//  4. A hold keeps the history from before the parents' names are released until the children's have it.

// A Splitter is a Destination that can replace the progress of all its partitions in one step.
type Splitter interface {
	// Partitions returns the progress of each that has any, in their order, and how many the sink has.
	Partitions(ctx context.Context, name string) (_ []Progress, of int, _ error)
	// Split has divide make the children from all the parents, and gives each its part of Progress.Private.
	// It then calls announce, and commits if that succeeds. No instance of a parent can commit meanwhile or afterwards.
	Split(ctx context.Context, name string, divide func(parents []Progress) ([]Progress, error), announce func() error) error
}

// splitOwner is the Owner of a child that has yet to have an instance.
const splitOwner = "split"

// stopPatience is longer than the cluster takes a process that has been killed to be alive.
const stopPatience = client.SinkReportInterval + 2*time.Second

type split struct {
	client     *client.Client
	cfg        Config
	needs      Needs
	from, into int

	parents []Progress
	at      client.Timestamp
}

// Split divides a stopped sink's partitions into a multiple of their number. It may be repeated, and then finishes what is left.
func Split(ctx context.Context, c *client.Client, open Opener, cfg Config, from, into int) error {
	opened := cfg
	d, err := open(&opened)
	if err != nil {
		return err
	}
	s, splitter := &split{client: c, cfg: cfg, needs: d.Needs(), from: from, into: into}, d.(Splitter)
	stored, of, err := splitter.Partitions(ctx, cfg.Name)
	switch {
	case err != nil:
		return err
	case len(stored) == 0:
		return fmt.Errorf("the destination has no progress of the sink %q; to begin it with %d partitions, give --partitions %[2]d and no --split", cfg.Name, into)
	case of == from:
		if err := s.prepare(ctx, open); err != nil {
			return err
		}
		divide := func(parents []Progress) ([]Progress, error) {
			stored, err = s.divide(ctx, parents)
			return stored, err
		}
		if err := splitter.Split(ctx, cfg.Name, divide, func() error { return s.announce(ctx) }); err != nil {
			return err
		}
	case of != into:
		return fmt.Errorf("the sink %q has %d partitions, not %d; give that number as --partitions", cfg.Name, of, from)
	}
	if err := s.passNames(ctx, stored); err != nil {
		return fmt.Errorf("the destination has been split, but the cluster does not know that yet, so run this command again: %w", err)
	}
	cfg.Log.Info(fmt.Sprintf("the sink has been split; start it with --partitions %d, and take a new backup of the destination", into))
	return nil
}

func (s *split) configOf(index, of int) Config {
	cfg := s.cfg
	cfg.Keys.Partition = client.Partition{Index: uint32(index), Of: uint32(of)}
	return cfg
}

func (s *split) holdName() string { return s.cfg.Name + ".split" }

// prepare runs each parent as far as its own checkpoint. That fences all earlier instances, and makes every check of a start.
func (s *split) prepare(ctx context.Context, open Opener) error {
	began := time.Now()
	for i := range s.from {
		for cfg := s.configOf(i, s.from); hasCode(askIfAlive(ctx, s.client, cfg, client.SinkReport{}), client.SinkAlive); wait(ctx, standbyPause, nil) {
			if time.Since(began) > stopPatience {
				return fmt.Errorf("%s is running; nothing has been changed: stop every process of the sink first", cfg.Consumer())
			}
		}
	}
	cfg := s.cfg
	cfg.Until = new(client.Timestamp)
	return Share(ctx, s.client, open, cfg, s.from)
}

func (s *split) divide(ctx context.Context, parents []Progress) (children []Progress, err error) {
	if len(parents) != s.from {
		return nil, errors.New("another command has just split the sink")
	}
	for i, p := range parents {
		if err := s.checkParent(ctx, s.configOf(i, s.from).Consumer(), p); err != nil {
			return nil, fmt.Errorf("%w; nothing has been split", err)
		}
	}
	if s.at, err = s.client.Now(ctx); err != nil {
		return nil, err
	}
	s.parents = parents
	for i := range s.into {
		p := parents[i%s.from]
		_, rest, _ := strings.Cut(p.Settings, " ")
		p.Settings = fmt.Sprintf("partitions=%d %s", s.into, rest) // See describeKeys.
		p.Owner, p.OwnerStarted, p.Destination, p.Origin, p.GivenUpDigest = splitOwner, s.at, rand.Text(), "", nil
		if s.needs.EveryVersion {
			p.Discarded = s.at
		}
		children = append(children, p)
	}
	return children, nil
}

func (s *split) checkParent(ctx context.Context, name string, p Progress) error {
	orders, err := s.client.SinkOrders(ctx, client.SinkOrdersRequest{As: questionOf(name, p), Origin: p.origin()})
	isAhead := func(d client.SinkDiscard) bool { return d.TS > p.Checkpoint }
	switch {
	case err != nil:
		return err
	case len(p.Letters) > 0:
		return fmt.Errorf("%s has %d dead letters, which must be settled first", name, len(p.Letters))
	case len(p.Repeating) > 0 || slices.ContainsFunc(orders.Discards, isAhead):
		return fmt.Errorf("%s has been restored and has discards to repeat, so run the sink as before until it has caught up", name)
	case p.Loading || p.ReloadsAny() || p.Formerly != "":
		return fmt.Errorf("%s has work to finish, so run the sink as before until it has", name)
	}
	return nil
}

// announce comes last before the destination commits the split.
func (s *split) announce(ctx context.Context) error {
	held := slices.MinFunc(s.parents, func(a, b Progress) int { return cmp.Compare(a.Checkpoint, b.Checkpoint) }).Checkpoint
	// A hold that is made for a sink gets the keys of that sink's own. The cluster may have no other history from then.
	first := client.SinkReport{Name: s.configOf(0, s.from).Consumer(), Destination: s.parents[0].Destination, Started: s.at}
	follower, err := s.client.Consumer(ctx, s.cfg.Name+s.needs.FollowerSuffix)
	if err == nil {
		err = s.client.AckAsSink(ctx, s.holdName(), min(held, follower.TS), first)
	}
	if errors.Is(err, client.ErrNoConsumer) || errors.As(err, new(*client.ResumeTooOldError)) {
		err = s.client.AckAsSink(ctx, s.holdName(), held, first)
	}
	for i := 0; i < s.from && err == nil && s.needs.EveryVersion; i++ {
		question := questionOf(s.configOf(i, s.from).Consumer(), s.parents[i])
		question.Discarded = &s.at
		err = s.client.ReportSink(ctx, question)
	}
	return err
}

// passNames releases the parents' names, and leaves their holds to the children.
func (s *split) passNames(ctx context.Context, children []Progress) error {
	held, err := s.client.Consumer(ctx, s.holdName())
	if errors.Is(err, client.ErrNoConsumer) { // An earlier run has finished.
		return nil
	}
	for i := 0; i < s.into && err == nil; i++ {
		if children[i].Owner == splitOwner {
			err = s.passName(ctx, i, children[i], min(held.TS, children[i].Checkpoint))
		}
	}
	if err == nil {
		err = s.handOn(ctx, s.cfg.Name+s.needs.FollowerSuffix, held.TS)
	}
	if err == nil || errors.As(err, new(*client.ResumeTooOldError)) { // The sink will say so, if it still needs that history.
		err = s.client.DeleteConsumer(ctx, s.holdName())
	}
	return err
}

// passName shows a child as a sink that has stopped.
func (s *split) passName(ctx context.Context, i int, child Progress, held client.Timestamp) error {
	cfg := s.configOf(i, s.into)
	report := newReporter(s.client, cfg, s.needs, splitOwner)
	report.noteProgress(child, nil)
	report.setState(client.SinkStopped)
	if report.isAnothers(ctx, cfg.Consumer(), child) {
		// Beyond the parents' number, the name is that of an earlier split, which a restored backup has undone.
		taken := cfg.Consumer()
		if s.from == 1 && i == 0 {
			taken = s.cfg.Name
		}
		if err := s.client.DeleteConsumer(ctx, taken); err != nil && !errors.Is(err, client.ErrNoConsumer) {
			return err
		}
	}
	if err := report.send(ctx); err != nil {
		return err
	}
	return s.handOn(ctx, cfg.Consumer(), held)
}

// handOn gives a name a hold of the keys that the split holds.
func (s *split) handOn(ctx context.Context, name string, ts client.Timestamp) error {
	return s.client.AckAsSink(ctx, name, ts, client.SinkReport{Name: s.holdName()})
}
