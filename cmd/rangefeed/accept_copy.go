package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() { registerUnder("store", newAcceptCopy) }

func newAcceptCopy() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-copy ID",
		Short: "Let a store whose directory is a copy go on without a lost store",
		Long: `A store whose directory was copied may lack commits that only it and a lost store had,
so their ranges wait. If you have the original directory of either store, start that instead.

Otherwise this lets the ranges go on, and declares a loss. Every feed and sink then stops
with the error data_lost, until it is given the loss's id with --accept-loss.`,
		Example: "  rangefeed store accept-copy 7",
		Args:    cobra.ExactArgs(1),
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseStoreID(args[0])
		if err != nil {
			return err
		}
		return decideOnCopies(cmd, flags, func(admin *client.Admin, ctx context.Context) (client.Restore, error) {
			return admin.AcceptCopy(ctx, id)
		})
	}
	return cmd
}
