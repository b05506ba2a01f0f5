package main

import (
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

func init() { registerUnder("recover", newRecoverIDs) }

func newRecoverIDs() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ids",
		Short: "Give up the transactions' ids that a restore or a recovery may have lost",
		Long: `A cluster that may have lost some ids cannot tell a new request from a repeat of one of
those. It refuses to guess until control's --gc-ttl has passed since their commits.

This shows whether that is so. With --confirm, every id that is not on record counts as new
from then on. A request from before the loss that is sent again may then be applied twice,
so first see to it that the writers have settled or dropped those.`,
		Example: `  rangefeed recover ids
  rangefeed recover ids --confirm`,
		Args: cobra.NoArgs,
	}
	flags := newAdminFlags(cmd)
	confirm := cmd.Flags().Bool("confirm", false, "give the ids up, and do not only show their time; it has no twin")
	annotate(cmd.Flags().Lookup("confirm"), ignoresTwin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := flags.connectForBackups()
		if err != nil {
			return err
		}
		defer cluster.Close()
		lost, err := cluster.LostIDs(cmd.Context())
		if err == nil && lost != nil && *confirm {
			err = cluster.GiveUpIDs(cmd.Context())
		}
		result := struct {
			LostUntil timestamp.TS `json:"lost_until,omitempty"`
			GivenUp   bool         `json:"given_up"`
		}{timestamp.TS(lost.GetUntil()), lost != nil && *confirm}
		switch until := archive.Moment(result.LostUntil); {
		case err != nil:
			return err
		case lost == nil:
			return flags.print(cmd, result, "The cluster has every id that it must remember.")
		case *confirm:
			return flags.print(cmd, result, "The lost ids of the commits up to %s are given up. An id that is not on record now counts as new.", until)
		default:
			return flags.print(cmd, result, "The cluster may lack the ids of some commits up to %s. If you give them up, a repeat of one of those requests is applied again.\n%s",
				until, howToConfirm(cmd, nil))
		}
	}
	return cmd
}
