package fault

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/node"
)

// The kinds under which Upgrade reports its steps.
const (
	SwapBinary = "swap-binary"
	Finalize   = "finalize-upgrade"
)

// Upgrade takes a cluster that runs the previous binary to its own, back again, and forward again, and then finalizes that.
// It restarts the nodes in a random order, each with a permit. It may run beside Inject, and gives each step so much patience.
func (r *Rig) Upgrade(ctx context.Context, plan Plan, previous string, patience time.Duration) error {
	admin, err := client.NewAdmin(client.AdminConfig{Control: r.ControlAddrs()})
	if err != nil {
		return err
	}
	defer admin.Close()
	in, dice := &injector{Rig: r, Plan: plan}, rand.New(rand.NewPCG(plan.Seed, 1))
	step := func(kind string, do func(*turn) error) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		t, began := &turn{injector: in, ctx: ctx}, time.Now()
		if err := do(t); err != nil {
			return err
		}
		plan.Injected(kind, t.detail, time.Since(began))
		return ctx.Err()
	}
	for _, binary := range []string{"", previous, ""} {
		for _, i := range dice.Perm(len(r.victims)) {
			if err := step(SwapBinary, func(t *turn) error { return t.swapBinary(admin, r.victims[i], binary) }); err != nil {
				return err
			}
		}
	}
	return step(Finalize, func(t *turn) error {
		version, err := r.FinalizeUpgrade(t.ctx, admin)
		t.did("to cluster version %d", version)
		return err
	})
}

// awaitPermit meanwhile releases each permit whose node has since been given an old disk from before its stop.
// Such a node seems only to have crashed, so its permit rightly stands until somebody releases it.
func (t *turn) awaitPermit(admin *client.Admin, v *victim) error {
	return v.AwaitPermitWhile(t.ctx, admin, func(error) {
		for _, other := range t.victims {
			if other.permittedRun != 0 && other.permittedRun == node.UnendedRun(other.Dir) && other.ReleasePermit(t.ctx, admin) == nil {
				other.permittedRun = 0
			}
		}
	})
}

func (t *turn) swapBinary(admin *client.Admin, v *victim, binary string) error {
	if err := t.awaitPermit(admin, v); err != nil {
		return err
	}
	t.did("%s goes forward", v.Name)
	if binary != "" {
		t.did("%s goes back", v.Name)
	}
	var unplanned bool // Another fault may have ended the node, or started it too lately to take the signal.
	err := t.own([]*victim{v}, func() error {
		v.permittedRun = node.UnendedRun(v.Dir)
		v.Stop()
		v.Binary, unplanned = binary, node.UnendedRun(v.Dir) != 0
		return nil
	})
	if err != nil || !unplanned {
		return err
	}
	return v.ReleasePermit(t.ctx, admin)
}
