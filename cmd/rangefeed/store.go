package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/node"
	"github.com/rangefeed/rangefeed/internal/store"
)

func init() { register(newStore) }

func newStore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a store, which holds replicas of ranges",
		Long: `Run a store. It holds replicas of ranges, serves transactions to TiKV clients,
and streams committed changes to the capture nodes.

The same command line restarts it whether its directory is intact, old, empty or
missing. On SIGTERM it first hands over the ranges that it leads.`,
		Example: `  rangefeed store --data /var/lib/store --listen 127.0.0.1:7600 --control 127.0.0.1:7400 --rack r1`,
	}
	nodeCfg, control := nodeFlags(cmd), controlFlag(cmd)
	rack := cmd.Flags().String("rack", "", "`NAME` shared by stores that can fail together (default: a rack of its own)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		fatal := func(err error) {
			fmt.Fprintln(cmd.ErrOrStderr(), "rangefeed:", err)
			os.Exit(exitFailure)
		}
		go store.TuneRuntime(cmd.Context())
		return runNode(cmd, nodeCfg, func(ctx context.Context, n *node.Node) error {
			return store.Run(ctx, n, store.Config{Control: *control, Rack: *rack, Fatal: fatal})
		})
	}
	return cmd
}
