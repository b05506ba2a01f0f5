package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { register(newGC) }

func newGC() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gc",
		Short: "Raise the horizon, and collect the history below it",
		Long: `Raise the horizon. Feeds can no longer resume from below it, and the stores start
to remove the versions that only those would need. This cannot be undone.

Control does this by itself as history passes --gc-ttl. Going further takes --force.
A TIMESTAMP is decimal, an RFC 3339 time, or a time ago such as -5m.`,
		Example: "  rangefeed gc --horizon -1h --force",
	}
	flags := newAdminFlags(cmd)
	var horizon *client.Timestamp
	cmd.Flags().Var(earlyTime(&horizon), "horizon", "the oldest resume point to keep (required)")
	force := cmd.Flags().Bool("force", false, "go past the retention and the holds of named consumers")
	require(cmd, "horizon")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			if err := settleTimes(cmd, presentOf(admin)); err != nil {
				return err
			}
			raise := admin.GC
			if *force {
				raise = admin.ForceGC
			}
			now, err := raise(cmd.Context(), *horizon)
			if err != nil {
				return err
			}
			return flags.print(cmd, adminapi.Horizon{Horizon: now}, "the horizon is %s (%s)", now, now.Time().Format(time.RFC3339))
		})
	}
	return cmd
}
