package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{
			Use:   "recover",
			Short: "Go on after losing a quorum of a range's disks, or of control's",
			Long: `Each of these shows its plan and what may be lost, and acts only with --confirm.
A recovery of ranges or of control declares a loss, which every feed, sink and audit that
it could touch must accept.`,
			Example: `  rangefeed recover ranges
  rangefeed recover control`,
		}
	})
}

// recoverVerb completes a verb that shows a plan, or with --confirm carries it out.
func recoverVerb[T any](cmd *cobra.Command, call func(*client.Admin, context.Context, client.RecoverOptions) (T, error),
	report func(flags adminFlags, admin *client.Admin, result T, opts client.RecoverOptions) error,
) *cobra.Command {
	flags := newAdminFlags(cmd)
	var opts client.RecoverOptions
	lost := cmd.Flags().String("lost", "", "the `IDS` of the stores to give up for good, with commas between them")
	cmd.Flags().BoolVar(&opts.Confirm, "confirm", false, "carry the plan out, and do not only show it; it has no twin")
	annotate(cmd.Flags().Lookup("confirm"), ignoresTwin)
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for text := range strings.FieldsSeq(strings.ReplaceAll(*lost, ",", " ")) {
			id, err := parseStoreID(text)
			if err != nil {
				return err
			}
			opts.Lost = append(opts.Lost, id)
		}
		return flags.runQuietly(func(admin *client.Admin) error {
			var result T
			err := onceControlServes(cmd.Context(), func(ctx context.Context) (err error) {
				result, err = call(admin, ctx, opts)
				return err
			})
			if err != nil {
				return err
			}
			return report(flags, admin, result, opts)
		})
	}
	return cmd
}

// howToConfirm ends a plan.
func howToConfirm(cmd *cobra.Command, lost []uint64) string {
	line := cmd.CommandPath()
	if len(lost) > 0 {
		line += " --lost " + adminapi.JoinIDs(lost)
	}
	return "Nothing has been changed. To carry this out, run:\n  " + line + " --confirm"
}
