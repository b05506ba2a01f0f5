package main

import (
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{
			Use:   "upgrade",
			Short: "Follow and finish a rolling upgrade",
			Long: `To upgrade, restart each node with the new binary, taking a permit for it first. Until you finalize,
the nodes use only the formats of the old release, and you can go back in the same way.`,
			Example: `  rangefeed upgrade status      # which nodes are left
  rangefeed upgrade finalize    # once none is`,
		}
	})
	registerUnder("upgrade", newUpgradeStatus)
	registerUnder("upgrade", newUpgradeFinalize)
}

func newUpgradeStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Show the cluster version, and the release of every node",
		Example: "  rangefeed upgrade status --json | jq -r '.pending[]'",
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			status, err := admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			if newest, pending := status.Upgrade(); *flags.json {
				return printJSON(cmd, map[string]any{
					"cluster_version": status.ClusterVersion, "newest_version": newest, "pending": append([]string{}, pending...), "builds": status.Builds,
				})
			}
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			statusView{ClusterStatus: status, all: true}.writeVersions(w)
			return w.Flush()
		})
	}
	return cmd
}

func newUpgradeFinalize() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Turn on the new release's formats, and give up the way back",
		Long: `Finalize raises the cluster version to the newest that its nodes support. It is refused while
any node has yet to be upgraded, even a store that is down. Afterwards the old release refuses
the nodes' directories, and the only way back is to restore a backup.`,
		Example: "  rangefeed upgrade finalize",
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			status, err := admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			newest, _ := status.Upgrade()
			if err := admin.FinalizeUpgrade(cmd.Context(), newest); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"cluster_version": newest}, "the cluster has version %d, which is the newest that its nodes support", newest)
		})
	}
	return cmd
}
