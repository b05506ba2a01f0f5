package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func init() { registerUnder("store", newEvacuate) }

func newEvacuate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evacuate ID",
		Short: "Take all leaders off a store or a zone, and leave its replicas",
		Long: `Move all leaders off a store, or off every store of a zone, and wait until none is left.
No data is copied. The stores go on as followers, and are given no leader until --end.
Control goes on with it if this command is interrupted.`,
		Example: `  rangefeed store evacuate --zone eu-west-1a
  rangefeed store evacuate --zone eu-west-1a --end`,
	}
	flags := newAdminFlags(cmd)
	var e client.Evacuation
	cmd.Flags().BoolVar(&e.End, "end", false, "let the stores lead again")
	annotate(cmd.Flags().Lookup("end"), ignoresTwin)
	takeStoreOrZone(cmd, &e.Zone)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		what := "zone " + e.Zone
		if e.Zone == "" {
			if e.Store, err = parseStoreID(args[0]); err != nil {
				return err
			}
			what = fmt.Sprint("store ", e.Store)
		}
		return flags.run(func(admin *client.Admin) error {
			if err := admin.Evacuate(cmd.Context(), e); err != nil {
				return err
			}
			if e.End {
				return flags.print(cmd, e, "%s may lead again", what)
			}
			if err := awaitEvacuation(cmd.Context(), admin, e, cmd.ErrOrStderr()); err != nil {
				return err
			}
			return flags.print(cmd, e, "%s is evacuated", what)
		})
	}
	return cmd
}

func awaitEvacuation(ctx context.Context, admin *client.Admin, e client.Evacuation, progress io.Writer) error {
	for said := 0; ; {
		if status, err := admin.Status(ctx); err == nil {
			left := 0
			for _, s := range status.Stores {
				if s.ID == e.Store || e.Zone != "" && s.Zone == e.Zone {
					left += s.Leaders
				}
			}
			if left == 0 && status.Leaderless == 0 {
				return nil
			}
			if left != said {
				said = left
				fmt.Fprintf(progress, "%d leaders are left; each needs a follower that is up, and neither slow nor evacuated\n", left)
			}
		}
		if !sleep.For(ctx, statusInterval) {
			return ctx.Err()
		}
	}
}
