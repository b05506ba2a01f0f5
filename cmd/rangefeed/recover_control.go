package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { registerUnder("recover", newRecoverControl) }

func newRecoverControl() *cobra.Command {
	var filesChecked bool
	var lostCaptures []string
	call := func(admin *client.Admin, ctx context.Context, opts client.RecoverOptions) (client.ControlRecovery, error) {
		opts.FilesChecked, opts.LostCaptures = filesChecked, lostCaptures
		return admin.RecoverControl(ctx, opts)
	}
	cmd := recoverVerb(&cobra.Command{
		Use:   "control",
		Short: "Rebuild control from the stores, once most of its disks are lost",
		Long: `First stop what is left of the old control. Start new control nodes at any addresses,
with empty directories and --recover. Then restart every store and capture node with
a --control that lists them.

Without --confirm this only shows the plan. With it, --lost must name every store that
is missing. The cluster gets a new id, so restart the writers. Consumers' names and
acknowledgements are lost, and their saved positions keep working.`,
		Example: `  rangefeed recover control
  rangefeed recover control --confirm`,
	}, call, reportControlRecovery)
	cmd.Flags().BoolVar(&filesChecked, "files-checked", false, "say that each store's file named cluster belongs to its data, if the plan asks for that; it has no twin")
	annotate(cmd.Flags().Lookup("files-checked"), ignoresTwin)
	cmd.Flags().StringSliceVar(&lostCaptures, "lost-captures", nil, "the `ADDRESSES` of the missing capture nodes to go on without, if the plan names any; it has no twin")
	annotate(cmd.Flags().Lookup("lost-captures"), ignoresTwin)
	return cmd
}

func reportControlRecovery(flags adminFlags, _ *client.Admin, result client.ControlRecovery, _ client.RecoverOptions) error {
	var lines []string
	if result.Rebuilt {
		lines = append(lines, fmt.Sprintf("Control has been rebuilt from cluster %d, and serves as cluster %d.", result.ParentID, result.ClusterID))
		return flags.print(flags.cmd, result, "%s", strings.Join(append(lines, describeLineage(result.Lineage)...), "\n"))
	}
	for _, store := range result.Stores {
		lines = append(lines, fmt.Sprintf("store %d at %s, last written at %s", store.ID, store.Address, store.Written.Time().Format(time.RFC3339)))
	}
	for _, address := range result.Captures {
		lines = append(lines, "capture node at "+address+", with the last stamps of the log of decisions")
	}
	if len(result.Missing) > 0 {
		lines = append(lines, "These stores are MISSING, and are given up for good unless you restart them first: "+adminapi.JoinIDs(result.Missing))
	}
	if len(result.MissingCaptures) > 0 {
		lines = append(lines, adminapi.MissingCapturesAdvice(result.MissingCaptures))
	}
	confirm := howToConfirm(flags.cmd, result.Missing)
	if result.UnprovenFiles {
		lines, confirm = append(lines, adminapi.UnprovenFilesAdvice), confirm+" --files-checked"
	}
	lines = append(lines,
		fmt.Sprintf("Cluster %d would go on as cluster %d, without its consumers' names and acknowledgements.", result.ParentID, result.ClusterID),
		fmt.Sprintf("If these are not the stores' latest disks, or a capture node has lost its own, commits since %s may be lost. Feeds across that time will stop until they accept that.", result.LostFrom.Time().Format(time.RFC3339)),
		confirm)
	return flags.print(flags.cmd, result, "%s", strings.Join(lines, "\n"))
}
