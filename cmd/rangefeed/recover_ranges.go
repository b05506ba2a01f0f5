package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/internal/span"
)

// These are how often the verb looks at the ranges, and says that it still waits for them.
const recoveryPollInterval, recoveryProgressInterval = 500 * time.Millisecond, 10 * time.Second

func init() { registerUnder("recover", newRecoverRanges) }

func newRecoverRanges() *cobra.Command {
	return recoverVerb(&cobra.Command{
		Use:   "ranges",
		Short: "Bring back the ranges that have lost two or all of their disks",
		Long: `Make each such range anew from the latest copy that is left, or empty if there is none.
If you can still start one of the missing stores, do that instead, and nothing is lost.

Without --confirm this only shows the plan. With it, --lost must name every store that
is down. Those are given up for good: one that returns sets its data aside, and joins
as a new store. The command then waits until every range serves. If it is
interrupted, run it again.`,
		Example: `  rangefeed recover ranges
  rangefeed recover ranges --lost 5,9 --confirm`,
	}, (*client.Admin).RecoverRanges, reportRangeRecovery)
}

func reportRangeRecovery(flags adminFlags, admin *client.Admin, result client.RangeRecovery, opts client.RecoverOptions) error {
	var lines []string
	for _, gap := range result.Gaps {
		lines = append(lines, describeGap(gap))
	}
	switch {
	case len(result.Gaps) == 0:
		lines = append(lines, "Every range has a quorum, so there is nothing to recover. If one still waits, `rangefeed status` says what for.")
	case !opts.Confirm:
		lines = append(lines, "Commits to these keys may be lost, and transactions that wrote other keys too may be left in part.",
			"Every feed, sink and audit from before the recovery will stop until it accepts that loss.", howToConfirm(flags.cmd, result.Lost))
	}
	if opts.Confirm {
		lines = append(lines, describeLineage(result.Lineage)...)
	}
	if err := flags.print(flags.cmd, result, "%s", strings.Join(lines, "\n")); err != nil || !opts.Confirm {
		return err
	}
	return awaitAllRanges(flags.cmd, admin, opts.Lost)
}

func describeGap(gap adminapi.Gap) string {
	keys := span.Span{Start: gap.Start, End: gap.End}
	switch {
	case gap.Store == 0:
		return fmt.Sprintf("%s: NO COPY is left, so these keys come back empty", keys)
	case gap.LastWrite == 0:
		return fmt.Sprintf("%s: from the copy on store %d, which has no data", keys, gap.Store)
	}
	return fmt.Sprintf("%s: from the copy on store %d, last written at %s", keys, gap.Store, gap.LastWrite.Time().Format(time.RFC3339))
}

// awaitAllRanges returns once every range has been resolved beyond the moment of the call, and takes writes.
func awaitAllRanges(cmd *cobra.Command, admin *client.Admin, lost []uint64) error {
	var since client.Timestamp
	resolved := false
	for reported := time.Now(); sleep.For(cmd.Context(), recoveryPollInterval); {
		status, err := admin.Status(cmd.Context())
		if err == nil {
			if since = cmp.Or(since, status.Now); !resolved && status.Resolved >= since {
				resolved = true
				fmt.Fprintln(cmd.ErrOrStderr(), "The checkpoint has gone on.")
			}
			err = fmt.Errorf("%d have no leader", status.Leaderless)
		}
		due := time.Since(reported) > recoveryProgressInterval
		if !resolved && !due {
			continue
		}
		switch plan, failure := admin.RecoverRanges(cmd.Context(), client.RecoverOptions{Lost: lost}); {
		case failure != nil:
			err = failure
		case len(plan.Gaps) > 0:
			return fmt.Errorf("%d more ranges have turned out to lack a quorum: look at the plan, and run this again", len(plan.Gaps))
		case plan.Uncopied > 0:
			err = fmt.Errorf("%d take no writes until they have been copied to a second store", plan.Uncopied)
		case resolved:
			fmt.Fprintln(cmd.ErrOrStderr(), "Every range serves.")
			return nil
		}
		if due {
			reported = time.Now()
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for the ranges: %v. See `rangefeed status`. It is safe to interrupt this.\n", err)
		}
	}
	return cmd.Context().Err()
}
