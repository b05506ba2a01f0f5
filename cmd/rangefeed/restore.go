package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { register(newRestore) }

func newRestore() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Have a cluster serve from a backup",
		Long: `With --from, fill a new, empty cluster of any size from a location that "rangefeed backup"
wrote, and from its log. The cluster serves nobody meanwhile, and serves once its stores
have counted everything again. If the command is interrupted, run it again.
The original cluster is not touched.

Control does not serve from directories that were copied, as by tar, cp or rsync,
until you say what they are.

With --copied they are a backup. The cluster gets a new id, so that no client takes
it for the original, and declares a loss of whatever the original has committed
since. Each consumer and sink must accept that loss once.

With --moved they are the latest directories, and have only changed disks. The
cluster keeps its id. Only stores on their original disks can bear that out, so it
declares a loss if two or more stores then join from copies too.`,
		Example: `  rangefeed restore --from /mnt/backups
  rangefeed restore --from s3://vault/rangefeed --at 2027-01-01T09:00:00Z
  rangefeed restore --copied`,
		Args: cobra.NoArgs,
	}
	flags := newAdminFlags(cmd)
	copied := cmd.Flags().Bool("copied", false, "the nodes' directories are a backup: serve them under a new cluster id")
	moved := cmd.Flags().Bool("moved", false, "control's directories are the latest, on other disks: keep the cluster id")
	restoreFrom := restoreFromFlags(cmd, flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*copied && !*moved && cmd.Flags().Changed("from") {
			return restoreFrom()
		}
		if *copied || *moved {
			if err := refuseUnused(cmd, "with --copied or --moved", "from", "at", "backup", "s3-endpoint"); err != nil {
				return err
			}
		}
		switch {
		case *copied == *moved:
			return usageErrorf("give one of --from, --copied and --moved")
		case *copied:
			return decideOnCopies(cmd, flags, (*client.Admin).RestoreCopied)
		}
		return decideOnCopies(cmd, flags, (*client.Admin).RestoreMoved)
	}
	return cmd
}

// decideOnCopies gives control a decision, and prints what the cluster then is.
func decideOnCopies(cmd *cobra.Command, flags adminFlags, decide func(*client.Admin, context.Context) (client.Restore, error)) error {
	return flags.runQuietly(func(admin *client.Admin) error {
		var result client.Restore
		err := onceControlServes(cmd.Context(), func(ctx context.Context) (err error) {
			result, err = decide(admin, ctx)
			return err
		})
		if err != nil {
			return err
		}
		lines := append([]string{fmt.Sprintf("Serving as cluster %d.", result.ClusterID)}, describeLineage(result.Lineage)...)
		return flags.print(cmd, result, "%s", strings.Join(lines, "\n"))
	})
}

func describeLineage(l adminapi.Lineage) (lines []string) {
	for _, loss := range l.Losses {
		lines = append(lines, fmt.Sprintf("Loss %s: %s. To read across it, pass --accept-loss %[1]s.", loss.ID, loss))
	}
	return lines
}
