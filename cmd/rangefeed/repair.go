package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{
			Use: "repair", Short: "Pause, slow or widen the moves of replicas that control makes on its own",
			Example: "  rangefeed repair slow 500MiB",
		}
	})
	registerUnder("repair", func() *cobra.Command {
		return repairVerb(&cobra.Command{
			Use: "pause", Short: "Begin no more moves of replicas", Example: "  rangefeed repair pause",
			Long: `Control finishes the moves that are under way, and begins no other: none for repair, for a drain
or for balance. Leaders still move, ranges still split, and 'rangefeed range move' still works.
The pause lasts until 'rangefeed repair resume', through restarts of control.`,
		}, "repair is paused", (*client.Admin).PauseRepair)
	})
	registerUnder("repair", func() *cobra.Command {
		return repairVerb(&cobra.Command{
			Use: "resume", Short: "End a pause, or a limit on the rate", Example: "  rangefeed repair resume",
		}, "repair goes on at its full rate", (*client.Admin).ResumeRepair)
	})
	registerUnder("repair", newRepairSlow)
	registerUnder("repair", newRepairWithoutZone)
}

func newRepairSlow() *cobra.Command {
	var rate byteSize
	return repairVerb(&cobra.Command{
		Use: "slow SIZE", Short: "Limit the bytes a second that moves copy in the whole cluster", Example: "  rangefeed repair slow 500MiB",
		Long: `Control spaces out its moves, so that together they copy no more than SIZE a second on average.
This also ends a pause. The limit lasts until 'rangefeed repair resume'.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error { return rate.Set(args[0]) }),
	}, "repair is slowed", func(admin *client.Admin, ctx context.Context) error { return admin.SlowRepair(ctx, uint64(rate)) })
}

func newRepairWithoutZone() *cobra.Command {
	cmd := &cobra.Command{
		Use: "without-zone NAME", Short: "Replace the replicas of a zone that is down, even in two zones", Args: cobra.ExactArgs(1),
		Long: `While one of three zones is down, control leaves its replicas where they are, and every range has two.
With this order, it gives each range a third replica in one of the two zones that are left.

Those zones must then hold half as much again. Repair stops at 85% of each disk, so add stores first.
A range then survives the loss of a store, but not of a second zone. When the zone returns, the
order ends, and every replica that has left the zone is copied back.

If you can add stores in a new third zone instead, do that. It needs no order.`,
		Example: "  rangefeed repair without-zone eu-west-1a",
	}
	end := cmd.Flags().Bool("end", false, "take the order back, and wait for the zone again")
	annotate(cmd.Flags().Lookup("end"), ignoresTwin)
	return repairVerb(cmd, "recorded", func(admin *client.Admin, ctx context.Context) error {
		return admin.RepairWithoutZone(ctx, cmd.Flags().Arg(0), *end)
	})
}

func repairVerb(cmd *cobra.Command, done string, do func(*client.Admin, context.Context) error) *cobra.Command {
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			if err := do(admin, cmd.Context()); err != nil {
				return err
			}
			return flags.print(cmd, struct{}{}, "%s", done)
		})
	}
	return cmd
}
