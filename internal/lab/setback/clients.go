package setback

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"golang.org/x/sync/errgroup"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/history"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	ranges, writers = 12, 8
	writePause      = 10 * time.Millisecond
	writeTimeout    = 5 * time.Second
	retryPause      = 50 * time.Millisecond
	// Of each consumer's checkpoints, so many are presented from each side of the
	// copy, and as many again from anywhere.
	sampled = 6
)

// clients are the writers and consumers of one cluster.
type clients struct {
	cluster   *cluster.Cluster
	patience  time.Duration
	seed      uint64
	admin     *client.Admin
	founded   time.Time // When the cluster first started.
	began     client.Timestamp
	consumers []*consumer
	stop      func()
	witnessed bool // The capture nodes have outlived the restore, so control may declare its loss.
}

// A consumer reads through the Go client, and keeps every checkpoint.
type consumer struct {
	name   string
	config client.Config
	client.Options

	mu          sync.Mutex
	checkpoints []client.Checkpoint // Each with the sum of all changes since the start.
	beforeCopy  int                 // How many had come when the first disk was copied.
	err         error
}

func prefixOf(i int) []byte { return fmt.Appendf(nil, "%02d/", i) }

func startClients(ctx context.Context, c *cluster.Cluster, patience time.Duration, seed uint64) (*clients, error) {
	u := &clients{cluster: c, patience: patience, seed: seed}
	if err := u.prepare(ctx); err != nil {
		return nil, err
	}
	// A node that is the only one listed merges the shards itself.
	direct, relayed := client.Config{Addresses: c.CaptureAddrs()}, client.Config{Addresses: c.CaptureAddrs()[:1], Route: client.RouteListed}
	u.consumers = []*consumer{
		{name: "all", config: direct},
		{name: "relayed", config: relayed},
		{name: "by-key", config: direct, Options: client.Options{Order: client.KeyOrder}},
		{name: "prefixes", config: direct, Options: client.Options{Keys: client.Keys{Prefixes: [][]byte{prefixOf(1), prefixOf(7)}}}},
		{name: "partition", config: direct, Options: client.Options{Keys: client.Keys{Partition: client.Partition{Index: 1, Of: 2}}}},
	}
	stopWriting, err := u.write(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	for _, c := range u.consumers {
		c.From = &u.began
		reading.Go(func() { c.follow(ctx) })
	}
	u.stop = sync.OnceFunc(func() {
		cancel()
		reading.Wait()
		stopWriting()
	})
	return u, nil
}

// prepare spreads the keys over the stores, and holds the history from now on.
func (u *clients) prepare(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, u.patience)
	defer cancel()
	if u.admin, err = client.NewAdmin(client.AdminConfig{Control: u.cluster.ControlAddrs()}); err != nil {
		return err
	}
	var bounds [][]byte
	for i := 1; i < ranges; i++ {
		bounds = append(bounds, prefixOf(i))
	}
	if err := u.admin.SplitAndScatter(ctx, bounds...); err != nil {
		return err
	}
	feed, err := client.New(client.Config{Addresses: u.cluster.CaptureAddrs()})
	if err != nil {
		return err
	}
	defer feed.Close()
	if u.began, err = feed.Now(ctx); err != nil {
		return err
	}
	return feed.Ack(ctx, "set-back", u.began)
}

// write keeps committing to two ranges at a time. It ignores failures, since the
// stores' audit says later what was committed.
func (u *clients) write(ctx context.Context) (stop func(), _ error) {
	db, err := kv.Open(ctx, kv.Config{Control: u.cluster.ControlAddrs()})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var writing sync.WaitGroup
	for writer := range uint64(writers) {
		random := rand.New(rand.NewPCG(u.seed, writer))
		writing.Go(func() {
			for sleep.For(ctx, writePause) {
				_ = commit(ctx, db, random)
			}
		})
	}
	return func() {
		cancel()
		writing.Wait()
		_ = db.Close()
	}, nil
}

func commit(ctx context.Context, db *txnkv.Client, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	start, err := db.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	txn, err := db.Begin(tikv.WithStartTS(start))
	if err != nil {
		return err
	}
	for range 2 {
		if err := txn.Set(fmt.Append(prefixOf(random.IntN(ranges)), start), []byte("v")); err != nil {
			return err
		}
	}
	return txn.Commit(ctx)
}

func (c *consumer) follow(ctx context.Context) {
	err := c.read(ctx, c.Options, func(checkpoint client.Checkpoint) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.checkpoints = append(c.checkpoints, checkpoint)
	})
	if ctx.Err() == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.err = fmt.Errorf("consumer %s ended before the restore: %w", c.name, err)
	}
}

// read passes on each checkpoint, with the sum of all changes since o.From.
func (c *consumer) read(ctx context.Context, o client.Options, receive func(client.Checkpoint)) error {
	feed, err := client.New(c.config)
	if err != nil {
		return err
	}
	defer feed.Close()
	r, err := feed.Read(ctx, o)
	if err != nil {
		return err
	}
	defer r.Close()
	var total client.Sum
	for checkpoint, err := range r.Checkpoints(ctx) {
		if err != nil {
			return err
		}
		total = total.Plus(checkpoint.Sum)
		checkpoint.Sum = total
		receive(checkpoint)
	}
	return nil
}

func (c *consumer) received() ([]client.Checkpoint, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.checkpoints, c.err
}

func (u *clients) noteCopy() {
	for _, c := range u.consumers {
		checkpoints, _ := c.received()
		c.beforeCopy = len(checkpoints)
	}
}

// awaitNews waits until the first consumer has a change that was committed after the call.
func (u *clients) awaitNews(ctx context.Context) error {
	var now client.Timestamp
	return u.insist(ctx, u.patience, func(ctx context.Context) error {
		if now == 0 {
			status, err := u.admin.Status(ctx)
			if err != nil {
				return err
			}
			now = status.Now
		}
		checkpoints, err := u.consumers[0].received()
		first := slices.IndexFunc(checkpoints, func(c client.Checkpoint) bool { return c.TS > now })
		if first < 0 || checkpoints[first].Count == checkpoints[len(checkpoints)-1].Count {
			return errors.Join(err, errors.New("no new change has arrived since the disks were copied"))
		}
		return nil
	})
}

func (u *clients) insist(ctx context.Context, patience time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := attempt(ctx)
		if err == nil || !sleep.For(ctx, retryPause) {
			return err
		}
	}
}

// present resumes from some of each consumer's checkpoints. If the cluster is up,
// it does so under load, and also reads everything again, which shows whether a
// capture node still serves what was lost.
func (u *clients) present(ctx context.Context, dice *rand.Rand, down bool) ([]history.Position, error) {
	if !down {
		stop, err := u.write(ctx)
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	byConsumer := make([][]history.Position, len(u.consumers))
	var g errgroup.Group
	for n, c := range u.consumers {
		checkpoints, err := c.received()
		picked := sample(dice, len(checkpoints), c.beforeCopy)
		g.Go(func() error {
			for _, i := range picked {
				p := history.Position{Lasting: i < c.beforeCopy, Down: down}
				if err := u.resume(ctx, c, checkpoints[i], &p); err != nil {
					return err
				}
				byConsumer[n] = append(byConsumer[n], p)
			}
			return err
		})
	}
	err := g.Wait()
	all := slices.Concat(byConsumer...)
	if err != nil || down {
		return all, err
	}
	for _, address := range u.cluster.CaptureAddrs() {
		p, err := u.replay(ctx, address)
		if err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	return all, u.checkStartOfLosses(ctx, all)
}

// sample picks of n checkpoints those around the copy, the last, and some others.
func sample(dice *rand.Rand, n, beforeCopy int) (picked []int) {
	for i := range n {
		if beforeCopy-sampled <= i && i < beforeCopy+sampled || i == n-1 || i >= beforeCopy && dice.IntN(n-beforeCopy) < sampled || dice.IntN(n) < sampled {
			picked = append(picked, i)
		}
	}
	return picked
}

func (u *clients) replay(ctx context.Context, address string) (history.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, u.patience)
	defer cancel()
	p := history.Position{Lasting: true}
	status, err := u.admin.Status(ctx)
	if err != nil {
		return p, err
	}
	c := &consumer{name: "a replay from " + address, config: client.Config{Addresses: []string{address}, Route: client.RouteListed}}
	var last client.Checkpoint
	if err := u.acrossLoss(ctx, func(accepted []string) error {
		c.config.AcceptLoss = accepted
		return c.read(ctx, client.Options{From: &u.began, Until: &status.Now}, func(c client.Checkpoint) { last = c })
	}); err != nil {
		return p, fmt.Errorf("%s: %w", c.name, err)
	}
	err = u.resume(ctx, c, last, &p)
	return p, err
}

// acrossLoss repeats a read that a witnessed restore has refused, and accepts its loss. Any other loss is a failure.
func (u *clients) acrossLoss(ctx context.Context, read func(accepted []string) error) error {
	err := read(nil)
	if err == nil || !u.witnessed {
		return err
	}
	status, _ := u.admin.Status(ctx)
	if status == nil || len(status.Losses) != 1 || !strings.Contains(err.Error(), status.Losses[0].ID) {
		return err
	}
	if err := u.checkLoss(status.Losses[0]); err != nil {
		return err
	}
	return read([]string{status.Losses[0].ID})
}

// maxUnsettled is how long before its cluster's first start a loss may begin, if nothing had settled when the disks were copied.
const maxUnsettled = 10 * time.Second

// checkLoss requires that a loss is that of the witnessed restore, and reaches all that consumers had received before it.
func (u *clients) checkLoss(loss client.Loss) error {
	if !strings.Contains(loss.Cause, "a capture node remembers") || loss.From.Time().Before(u.founded.Add(-maxUnsettled)) {
		return fmt.Errorf("the restore does not explain that %s", loss)
	}
	for _, c := range u.consumers {
		if checkpoints, _ := c.received(); len(checkpoints) > 0 && checkpoints[len(checkpoints)-1].TS > loss.Until {
			return fmt.Errorf("the loss ends at %s, and consumer %s had come to %s", loss.Until, c.name, checkpoints[len(checkpoints)-1].TS)
		}
	}
	return nil
}

// checkStartOfLosses requires that no position has diverged before a loss begins.
func (u *clients) checkStartOfLosses(ctx context.Context, positions []history.Position) error {
	var status *client.ClusterStatus
	if err := u.insist(ctx, u.patience, func(ctx context.Context) (err error) { status, err = u.admin.Status(ctx); return err }); err != nil {
		return err
	}
	for _, loss := range status.Losses {
		for _, p := range positions {
			if p.Answer == history.Diverged && p.TS <= history.TS(loss.From) {
				return fmt.Errorf("the loss begins at %s, and position %d of %s has diverged", loss.From, p.TS, p.Consumer)
			}
		}
	}
	return nil
}

// downPatience is how long a cluster that is not ready gets for each answer.
const downPatience = 100 * time.Millisecond

// resume presents a checkpoint, and fills in p with the answer and the stores' audit.
func (u *clients) resume(ctx context.Context, c *consumer, at client.Checkpoint, p *history.Position) error {
	p.Consumer, p.TS, p.Received = c.name, history.TS(at.TS), history.Total(at.Sum)
	patience := u.patience
	if p.Down {
		patience = downPatience
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o := c.Options
	o.From, o.History, o.Until = &at.TS, at.History, &at.TS
	switch err := c.read(asking, o, func(client.Checkpoint) {}); {
	case err == nil:
		p.Answer = history.Ended
	case errors.As(err, new(*client.HistoryDivergedError)):
		p.Answer = history.Diverged
		return nil
	case asking.Err() != nil:
		p.Answer, p.Error = history.Broken, err.Error()
		return nil
	default:
		p.Answer, p.Error = history.Rejected, err.Error()
		return nil
	}
	err := u.insist(ctx, patience, func(ctx context.Context) error {
		return u.acrossLoss(ctx, func(accepted []string) error {
			admin, err := client.NewAdmin(client.AdminConfig{Control: u.cluster.ControlAddrs(), AcceptLoss: accepted})
			if err != nil {
				return err
			}
			defer admin.Close()
			stored, err := admin.Audit(ctx, u.began, at.TS, c.Keys)
			if err == nil {
				p.Stored = new(history.Total(stored))
			}
			return err
		})
	})
	if err != nil && !p.Down {
		return fmt.Errorf("audit the restored stores: %w", err)
	}
	return nil
}
