package main

import (
	"log/slog"

	"github.com/spf13/cobra"
)

func init() { register(newStandby) }

func newStandby() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "standby",
		Short: "Keep a second cluster up to date from a backup's log",
		Long: `Fill a new, empty cluster from a location's latest backup, and then load its log as that
grows. --control names the new cluster, which serves nobody until "rangefeed promote".

Keep this command running. The same command line resumes it on any machine, and it exits
with 0 when the standby is promoted. It needs to write to the location, where it leaves
a note that keeps "rangefeed backup prune" from removing what it has yet to load.`,
		Example: "  rangefeed standby --from s3://vault/rangefeed --control standby-1:7400",
		Args:    cobra.NoArgs,
	}
	flags, open := newAdminFlags(cmd), locationFlags(cmd, "from")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		from, err := open()
		if err != nil {
			return err
		}
		cluster, err := flags.connectForBackups()
		if err != nil {
			return err
		}
		defer cluster.Close()
		if err = cluster.Follow(cmd.Context(), from); err == nil {
			slog.Info("the standby is being promoted, so there is nothing more to follow")
		} else if cmd.Context().Err() != nil {
			return nil //nolint:nilerr // That is how it is stopped.
		}
		return err
	}
	return cmd
}
