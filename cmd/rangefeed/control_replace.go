package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { registerUnder("control", newControlReplace) }

func newControlReplace() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Give a stopped control node's place to a new peer address",
		Long: `OLD and NEW are peer addresses, as in --peers. The node at OLD must be stopped,
and the others must be serving. They go on serving, and need no restart.
Afterwards start a control node at NEW, with an empty directory and the new --peers.`,
		Example: "  rangefeed control replace 10.0.0.3:7401 10.0.0.9:7401",
		Args:    cobra.ExactArgs(2),
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.runQuietly(func(admin *client.Admin) error {
			peers, err := admin.ReplaceControl(cmd.Context(), args[0], args[1])
			if err != nil {
				return err
			}
			return flags.print(cmd, adminapi.Peers{Peers: peers}, "Now start a control node at %s, with an empty directory and --peers %s", args[1], strings.Join(peers, ","))
		})
	}
	return cmd
}
