package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/backup"
)

func init() { register(newDemote) }

func newDemote() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demote",
		Short: "Stop all commits, so that a standby can take over with no loss",
		Long: `Wait until a standby of the backup location is up to date, end the history of the cluster
that --control names, and wait until the log has all of it. Then run "rangefeed promote"
on the standby. If the command is interrupted, run it again.

A demoted cluster refuses reads and writes, through restarts too. Its feeds deliver
every commit, and then stand still.

With --undo it commits again, once each standby of the location has answered, through its
"rangefeed standby", that it has not been promoted. Afterwards none can be without --force.
If a standby cannot answer, make sure yourself that it takes no writes, and name it
with --not-promoted. If you are wrong, both clusters commit.`,
		Example: `  rangefeed demote --to s3://vault/rangefeed
  rangefeed demote --undo`,
		Args: cobra.NoArgs,
	}
	flags, open := newAdminFlags(cmd), locationFlags(cmd, "to")
	force := cmd.Flags().Bool("force", false, "only stop all commits, and wait for neither a standby nor the log")
	undo := cmd.Flags().Bool("undo", false, "let the cluster commit again, unless a standby has been promoted")
	rollCall := rollCallFlags(cmd, "with --undo, ")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *undo {
			return undoDemotion(cmd, flags, rollCall)
		} else if err := refuseUnused(cmd, "without --undo", "wait", "not-promoted"); err != nil {
			return err
		}
		to, err := open()
		if err != nil {
			return err
		}
		cluster, err := flags.connectForBackups()
		if err != nil {
			return err
		}
		defer cluster.Close()
		d, err := cluster.Demote(cmd.Context(), to, *force)
		if err != nil {
			return unlessInterrupted(cmd, err)
		}
		next := "Now run `rangefeed promote` on the standby."
		if d.Promoted != 0 && !d.Promotable {
			next = fmt.Sprintf("Cluster %d has been promoted.", d.Promoted)
		} else if !d.Promotable {
			next = "For a promotion with no loss, run this again without --force."
		}
		return flags.print(cmd, d, "Demoted. The cluster's history ends at %s.\n%s", archive.Moment(d.At), next)
	}
	return cmd
}

// rollCallFlags adds the flags of a command that needs each standby's word. Their help begins with prefix.
func rollCallFlags(cmd *cobra.Command, prefix string) func() (backup.RollCall, error) {
	wait := cmd.Flags().Duration("wait", 30*time.Second, prefix+"how long the location's standbys get to answer")
	notPromoted := cmd.Flags().StringSlice("not-promoted", nil, prefix+"the cluster `IDS` of standbys that cannot answer, and that you have made sure take no writes")
	return func() (backup.RollCall, error) {
		o := backup.RollCall{Wait: *wait}
		for _, text := range *notPromoted {
			id, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return o, usageErrorf("--not-promoted takes the cluster ids of standbys, and %q is not one", text)
			}
			o.NotPromoted = append(o.NotPromoted, id)
		}
		return o, nil
	}
}

func undoDemotion(cmd *cobra.Command, flags adminFlags, rollCall func() (backup.RollCall, error)) error {
	if err := refuseUnused(cmd, "with --undo, which uses the demotion's own location", "to", "s3-endpoint", "force"); err != nil {
		return err
	}
	o, err := rollCall()
	if err != nil {
		return err
	}
	cluster, err := flags.connectForBackups()
	if err != nil {
		return err
	}
	defer cluster.Close()
	undone, err := cluster.UndoDemotion(cmd.Context(), o)
	if err != nil {
		return unlessInterrupted(cmd, err)
	}
	text := "The cluster is not demoted."
	if undone {
		text = "The demotion is undone, and the cluster commits again."
	}
	return flags.print(cmd, map[string]bool{"undone": undone}, "%s", text)
}
