package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	minGap, maxGap = 300 * time.Millisecond, 2500 * time.Millisecond
	// Most faults last about as long as it takes to notice them. One in
	// longEvery outlasts keepalives and the patience for a missing store.
	minLength, maxLength = 100 * time.Millisecond, 4 * time.Second
	longEvery, maxLong   = 12, 20 * time.Second
	watchEvery           = 100 * time.Millisecond
)

type kind struct {
	name    string
	network bool
	inject  func(*turn) error
}

// StuckDisk is the one fault that must be prepared for, with Rig.InstallGates.
const StuckDisk = "stuck-disk"

var kinds = []kind{
	{"kill", false, (*turn).kill},
	{"pause", false, (*turn).pause},
	{"rolling-restart", false, (*turn).rollingRestart},
	{"kill-all", false, (*turn).killAll},
	{"partition", true, (*turn).partition},
	{"isolate", true, (*turn).isolate},
	{"one-way", true, (*turn).oneWay},
	{"cut-from-peers", true, (*turn).cutFromPeers},
	{"cut-oracle", true, (*turn).cutOracle},
	{"cut-control", true, (*turn).cutControl},
	{"slow-link", true, (*turn).slowLink},
	{"slow-disk", false, (*turn).slowDisk},
	{"full-disk", false, (*turn).fullDisk},
	{"wiped-disk", false, (*turn).wipedDisk},
	{"old-disk", false, (*turn).oldDisk},
	{"corrupt-disk", false, (*turn).corruptDisk},
	{ClockSkew, false, (*turn).clockSkew},
	{StuckDisk, false, (*turn).stuckDisk},
	{RackLoss, false, (*turn).rackLoss},
	{ZoneLoss, true, (*turn).zoneLoss},
}

// Kinds lists the faults by name.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// A Plan says which faults to inject.
type Plan struct {
	Seed  uint64
	Kinds []string // Names that Kinds does not list are ignored.
	// Overlap is how many faults may be in force at once.
	Overlap int
	// Spare keeps the first node of each role from being restarted, so that a
	// leak has time to show. It suffers every other fault.
	Spare bool
	// Injected hears of each fault once it has been undone.
	Injected func(kind, detail string, lasted time.Duration)
	// Exited hears of each node that exits by itself. The node is started again.
	Exited func(error)
	// Clients is needed only for RackLoss and ZoneLoss.
	Clients Clients
}

type injector struct {
	*Rig
	Plan
	// A role's entry is held from the loss of a disk until that is made good.
	diskLoss map[cluster.Role]*sync.Mutex
	// inForce is shared by all faults but the loss of a rack or a zone, which holds it alone.
	inForce sync.RWMutex
	// zonesLost counts those faults. inForce guards it.
	zonesLost int
}

// Inject carries out the plan until ctx ends, and returns with every fault
// undone and every node started. The seed fixes which faults come in what order,
// to whom and for how long; the processes' own timing it cannot fix.
func (r *Rig) Inject(ctx context.Context, plan Plan) error {
	deck := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !slices.Contains(plan.Kinds, k.name) })
	if slices.ContainsFunc(deck, func(k kind) bool { return k.network }) {
		if err := r.canTellDiallers(); err != nil {
			return err
		}
	}
	in := &injector{Rig: r, Plan: plan, diskLoss: map[cluster.Role]*sync.Mutex{cluster.Control: {}, cluster.Store: {}}}
	errs := make([]error, plan.Overlap+1)
	var lanes sync.WaitGroup
	for lane := range plan.Overlap {
		lanes.Go(func() { errs[lane] = in.runLane(ctx, slices.Clone(deck), lane) })
	}
	for sleep.For(ctx, watchEvery) && errs[plan.Overlap] == nil {
		errs[plan.Overlap] = in.revive()
	}
	lanes.Wait()
	for _, v := range r.victims {
		time.Sleep(time.Until(v.mayExitUntil))
	}
	return errors.Join(append(errs, in.revive())...)
}

// runLane injects one fault at a time. All lanes shuffle the deck alike and
// begin at different places in it, so that even a short run meets every kind.
func (in *injector) runLane(ctx context.Context, deck []kind, lane int) error {
	order := rand.New(rand.NewPCG(in.Seed, 0))
	for number := uint64(0); len(deck) > 0; {
		order.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		for i := range deck {
			number++
			k := deck[(i+lane*len(deck)/in.Overlap)%len(deck)]
			t := &turn{injector: in, ctx: ctx, Rand: rand.New(rand.NewPCG(in.Seed, uint64(lane)<<32|number))}
			if !sleep.For(ctx, t.between(minGap, maxGap)) {
				return nil
			}
			if err := t.take(k); err != nil {
				return fmt.Errorf("inject %s: %w", k.name, err)
			}
		}
	}
	return nil
}

// take injects one fault and undoes it.
func (t *turn) take(k kind) error {
	lock := t.inForce.RLocker()
	if k.name == RackLoss || k.name == ZoneLoss {
		lock = &t.inForce
	}
	lock.Lock()
	defer lock.Unlock()
	if t.ctx.Err() != nil {
		return nil
	}
	began := time.Now()
	err := k.inject(t)
	if err == nil && t.detail != "" {
		t.Injected(k.name, t.detail, time.Since(began))
	}
	return err
}

// revive starts the nodes that have exited, and reports those with no excuse.
func (in *injector) revive() (err error) {
	for _, v := range in.victims {
		if v.busy.TryLock() {
			in.noteCrash(v)
			err = errors.Join(err, v.Start())
			v.busy.Unlock()
		}
	}
	return err
}

func (in *injector) noteCrash(v *victim) {
	if err := v.Crashed(); err != nil && v.ExitedAt().After(v.mayExitUntil.Add(2*watchEvery)) {
		in.Exited(err)
	}
}

// A turn is one fault, with dice of its own.
type turn struct {
	*injector
	*rand.Rand
	ctx    context.Context
	detail string        // Empty if nothing was done.
	extra  time.Duration // Added to how long it lasts.
}

func (t *turn) did(format string, args ...any) { t.detail = fmt.Sprintf(format, args...) }

func (t *turn) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(t.Int64N(int64(high-low)))).Round(time.Millisecond)
}

// last waits for as long as a fault lasts.
func (t *turn) last() {
	longest := maxLength
	if t.IntN(longEvery) == 0 {
		longest = maxLong
	}
	sleep.For(t.ctx, t.extra+t.between(minLength, longest))
}

// pick draws a node. Half are stores, and of control it favours the oracle.
func (t *turn) pick() *victim {
	roles := []cluster.Role{cluster.Store, cluster.Store, cluster.Control, cluster.Capture}
	return t.pickOf(roles[t.IntN(len(roles))])
}

func (t *turn) pickOf(role cluster.Role) *victim {
	nodes := t.ofRole(role)
	if len(nodes) == 0 { // The cluster has no capture node.
		nodes = t.ofRole(cluster.Store)
	}
	if role == cluster.Control && t.IntN(3) > 0 {
		return t.oracle()
	}
	return nodes[t.IntN(len(nodes))]
}

// oracle returns the active oracle or, while there is none, the first control node.
func (t *turn) oracle() *victim {
	nodes, address := t.ofRole(cluster.Control), t.status(t.ctx).Oracle
	return nodes[max(0, slices.IndexFunc(nodes, func(v *victim) bool { return v.Addr() == address }))]
}

func (t *turn) ofRole(role cluster.Role) []*victim {
	return slices.DeleteFunc(slices.Clone(t.victims), func(v *victim) bool { return v.Role != role })
}

// unspared drops the nodes that are not to be restarted.
func (t *turn) unspared(nodes ...*victim) []*victim {
	return slices.DeleteFunc(slices.Clone(nodes), func(v *victim) bool { return t.Spare && v.Index == 0 })
}

// own runs harm with the nodes' processes to itself, and then starts them.
func (t *turn) own(nodes []*victim, harm func() error) (err error) {
	for _, v := range nodes {
		v.busy.Lock()
		defer v.busy.Unlock()
		t.noteCrash(v)
		err = errors.Join(err, v.Start())
	}
	if err != nil || len(nodes) == 0 || t.ctx.Err() != nil {
		return err
	}
	err = harm()
	for _, v := range nodes {
		t.noteCrash(v)
		err = errors.Join(err, v.Start())
	}
	return err
}

func names(nodes []*victim) (list []string) {
	for _, v := range nodes {
		list = append(list, v.Name)
	}
	return list
}
