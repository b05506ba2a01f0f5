package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{Use: "clock", Short: "Vouch for control's clocks"}
	})
	registerUnder("clock", newConfirmClock)
}

func newConfirmClock() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm TIME",
		Short: "Let timestamps leap to control's clocks, as after a long outage",
		Long: `Timestamps can never go back, so control does not follow its clocks far ahead on
their word alone. Use this if they are right: after all control nodes were down for
over an hour, or after clocks that were behind have been corrected.

TIME is the present, in RFC 3339, by a clock that you trust. Control refuses unless
its own are within five minutes of it. This cannot be undone. It ages no history.
It waits for up to half a minute for control nodes that are still starting.`,
		Example: "  rangefeed clock confirm 2027-01-09T14:30:00Z",
		Args:    cobra.ExactArgs(1),
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		now, err := time.Parse(time.RFC3339, args[0])
		if err != nil {
			return usageErrorf("%q is not an RFC 3339 time, such as 2027-01-09T14:30:00Z", args[0])
		}
		return flags.run(func(admin *client.Admin) error {
			if err := onceControlServes(cmd.Context(), func(ctx context.Context) error { return admin.ConfirmClock(ctx, now) }); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"confirmed": true}, "timestamps follow control's clocks")
		})
	}
	return cmd
}
