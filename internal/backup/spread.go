package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// A round begins no call after roundTime, so that the work of a store that has failed is not left until the end.
	roundTime = time.Minute
	// watchInterval is how often control is asked which stores are up.
	watchInterval = time.Second
	// noteInterval is how often progress is recorded, and so how much work a kill can waste.
	noteInterval = time.Second
)

// A piece is some keys of the job's item with that index.
type piece struct {
	span span.Span
	item int
}

// A job is work for the leaders of some keys.
type job struct {
	// lanes is how many calls each store gets at once.
	lanes int
	// call is given keys of one range. It does them from the start, and returns where it has stopped.
	call func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget, p piece) (end []byte, err error)
}

var errNoLeader = errors.New("a range has no leader")

// spread returns once exactly one call has succeeded for each key of each piece.
func (c *Cluster) spread(ctx context.Context, j job, pieces []piece) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		for sleep.For(ctx, watchInterval) {
			_, _ = c.survey(ctx) // The next round meets any error again.
		}
	})
	for progressed := time.Now(); len(pieces) > 0; {
		r := &round{Cluster: c, job: j}
		if err := r.run(ctx, pieces); err != nil {
			return err
		}
		if pieces = r.left; r.progressed {
			progressed = time.Now()
		} else if err := c.pause(ctx, progressed, r.failure); err != nil {
			return err
		}
	}
	return nil
}

// spreadAndNote is spread, and calls note now and then meanwhile, and once more at the end.
func (c *Cluster) spreadAndNote(ctx context.Context, j job, pieces []piece, note func(context.Context) error) error {
	tasks, running := errgroup.WithContext(ctx)
	working, done := context.WithCancel(running)
	tasks.Go(func() error {
		err := c.spread(running, j, pieces)
		if err == nil { // Otherwise the group ends the notes, once it has this error.
			done()
		}
		return err
	})
	tasks.Go(func() error {
		defer done()
		for more := true; more; {
			more = sleep.For(working, noteInterval)
			if err := note(running); err != nil {
				return err
			}
		}
		return nil
	})
	return tasks.Wait()
}

// A round gives each store the pieces that it leads, by one reading of the directory.
type round struct {
	*Cluster
	job   job
	began time.Time

	mu         sync.Mutex
	queues     map[uint64][]piece // By store. Store 0 has the pieces without a leader.
	left       []piece
	progressed bool
	failure    error
}

func (r *round) run(ctx context.Context, pieces []piece) error {
	around := pieces[0].span
	for _, p := range pieces {
		if bytes.Compare(p.span.Start, around.Start) < 0 {
			around.Start = p.span.Start
		}
		if span.CompareEnds(p.span.End, around.End) > 0 {
			around.End = p.span.End
		}
	}
	ranges, err := r.ranges(ctx, around)
	if err != nil {
		return err
	}
	if _, err := r.survey(ctx); err != nil {
		return err
	}
	r.queues, r.failure, r.began = assign(pieces, ranges), errNoLeader, time.Now()
	lanes, running := errgroup.WithContext(ctx)
	r.mu.Lock()
	for store, queue := range r.queues {
		for i := 0; store != 0 && i < min(r.job.lanes, len(queue)); i++ {
			lanes.Go(func() error { return r.work(running, store) })
		}
	}
	r.mu.Unlock()
	err = lanes.Wait()
	for _, queue := range r.queues {
		r.left = append(r.left, queue...)
	}
	return cmp.Or(ctx.Err(), err)
}

// ranges returns ranges that tile a span.
func (c *Cluster) ranges(ctx context.Context, sp span.Span) (ranges []client.RangeStatus, err error) {
	err = c.retry(ctx, func() error {
		if ranges, err = c.admin.Ranges(ctx, sp.Start, sp.End); err == nil && len(ranges) == 0 {
			return errors.New("the cluster has no range yet: it needs three stores")
		}
		return err
	})
	return ranges, err
}

// assign cuts pieces at the ends of ranges, and sorts them by leader. It loses no key, whatever the ranges are.
func assign(pieces []piece, ranges []client.RangeStatus) map[uint64][]piece {
	queues := map[uint64][]piece{}
	for _, p := range pieces {
		for {
			i := sort.Search(len(ranges)-1, func(i int) bool { return span.Span{End: ranges[i].End}.EndsAfter(p.span.Start) })
			leader, rest := ranges[i].Leader, span.Span{Start: ranges[i].End, End: p.span.End}
			if bytes.Compare(rest.Start, p.span.Start) <= 0 || rest.Empty() {
				queues[leader] = append(queues[leader], p)
				break
			}
			queues[leader] = append(queues[leader], piece{span.Span{Start: p.span.Start, End: rest.Start}, p.item})
			p.span = rest
		}
	}
	for _, queue := range queues { // Neighbours share a range, which would take all of a store's lanes.
		rand.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	}
	return queues
}

func (r *round) work(ctx context.Context, store uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.queues[store]) > 0 && ctx.Err() == nil && time.Since(r.began) < roundTime {
		p := r.queues[store][0]
		r.queues[store] = r.queues[store][1:]
		r.mu.Unlock()
		var end []byte
		err := r.callStore(ctx, store, func(ctx context.Context, store pb.BulkClient, target *pb.StreamTarget) (err error) {
			end, err = r.job.call(ctx, store, target, p)
			return err
		})
		r.mu.Lock()
		if err != nil {
			r.failure, r.left = err, append(r.left, p)
			if isRefusal(err) {
				return r.failure
			}
		} else if r.progressed = true; !bytes.Equal(end, p.span.End) {
			r.queues[store] = append(r.queues[store], piece{span.Span{Start: end, End: p.span.End}, p.item})
		}
	}
	return nil
}

// callStore gives up on a store that control has found to be down, since one that is frozen never hangs up. It must run within spread.
func (c *Cluster) callStore(ctx context.Context, store uint64, call func(context.Context, pb.BulkClient, *pb.StreamTarget) error) error {
	address, up := c.latest.Load().Stores[store]
	if !up {
		return fmt.Errorf("store %d: it is down", store)
	}
	conn, err := c.conns.Get(address)
	if err != nil {
		return fmt.Errorf("store %d: %w", store, err)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	watcher.Go(func() {
		for sleep.For(ctx, watchInterval) {
			if c.latest.Load().Stores[store] != address {
				cancel()
			}
		}
	})
	if err = call(ctx, pb.NewBulkClient(conn), pb.NewStreamTarget(c.id(), 0, store)); err == nil || errors.As(err, new(followerError)) {
		return err
	}
	return fmt.Errorf("store %d: %w", store, fromStatus(err))
}

// A followerError names its store already.
type followerError struct{ error }

func (f followerError) Unwrap() error { return f.error }

// callFollowers calls, all at once, the followers that a leader has named.
func (c *Cluster) callFollowers(ctx context.Context, leader *pb.LeaderPoint, call func(context.Context, pb.BulkClient, *pb.StreamTarget) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, store := range leader.GetFollowers() {
		calls.Go(func() error { return c.callStore(ctx, store, call) })
	}
	if err := calls.Wait(); err != nil {
		return followerError{err}
	}
	return nil
}
