package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/span"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{Use: "range", Short: "List, split, merge and move ranges"}
	})
	for _, verb := range []func() *cobra.Command{newRangeList, newRangeSplit, newRangeMerge, newRangeMove, newRangeTransfer} {
		registerUnder("range", verb)
	}
}

func newRangeList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List ranges, with their leaders and replicas", Example: "  rangefeed range list --start load/"}
	flags := newAdminFlags(cmd)
	var start, end []byte
	bytesFlag(cmd, &start, "start", "only ranges with a key at or above `KEY`")
	bytesFlag(cmd, &end, "end", "only ranges with a key below `KEY`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			ranges, err := admin.Ranges(cmd.Context(), start, end)
			if err != nil {
				return err
			}
			if *flags.json {
				return printJSON(cmd, adminapi.Ranges{Ranges: append([]client.RangeStatus{}, ranges...)})
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "RANGE\tLEADER\tSTORES\tSIZE\tREQ/S\tKEYS")
			for _, r := range ranges {
				fmt.Fprintf(table, "%d\t%d\t%v\t%s\t%d\t%s\n", r.ID, r.Leader, r.Voters, humanize.IBytes(r.Bytes), r.RequestsPerSecond, span.Span{Start: r.Start, End: r.End})
			}
			return table.Flush()
		})
	}
	return cmd
}

func newRangeSplit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split KEY...",
		Short: "Make each key the start of a range",
		Long: `Make each key the start of a range. Such a boundary is never merged away
automatically. With - as the only key, read one key a line from stdin.`,
		Example: `  rangefeed range split load/ quote/
  seq -f load/%04g 0 10 9999 | rangefeed range split --scatter -`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, inBase64 := newAdminFlags(cmd), base64Flag(cmd)
	scatter := cmd.Flags().Bool("scatter", false, "also spread the ranges and their leaders over the stores")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 && args[0] == "-" {
			lines := bufio.NewScanner(cmd.InOrStdin())
			for args = nil; lines.Scan(); {
				args = append(args, strings.TrimSuffix(lines.Text(), "\r"))
			}
			if err := lines.Err(); err != nil {
				return err
			}
		}
		keys, err := decodeArgs(args, 1, *inBase64)
		if err != nil {
			return err
		}
		return flags.run(func(admin *client.Admin) error {
			split := admin.Split
			if *scatter {
				split = admin.SplitAndScatter
			}
			if err := split(cmd.Context(), keys...); err != nil {
				return err
			}
			status, err := admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			return flags.print(cmd, adminapi.Split{Ranges: status.Ranges}, "the cluster has %d ranges", status.Ranges)
		})
	}
	return cmd
}

func newRangeMerge() *cobra.Command {
	return placeVerb(&cobra.Command{
		Use: "merge KEY", Short: "Merge a key's range with the next one", Example: "  rangefeed range merge load/17",
	}, (*client.Admin).Merge)
}

func newRangeMove() *cobra.Command {
	cmd := &cobra.Command{
		Use: "move KEY", Short: "Move a replica of a key's range to another store",
		Example: "  rangefeed range move load/17\n  rangefeed range move load/17 --from 2 --to 5",
	}
	from := storeFlag(cmd, "from", "the `STORE` to move it off (default: the leader's)")
	to := storeFlag(cmd, "to", "the `STORE` to move it to (default: any eligible one)")
	return placeVerb(cmd, func(a *client.Admin, ctx context.Context, key []byte) (client.RangeStatus, error) {
		return a.Move(ctx, key, *from, *to)
	})
}

func newRangeTransfer() *cobra.Command {
	cmd := &cobra.Command{Use: "transfer KEY", Short: "Pass on the leadership of a key's range", Example: "  rangefeed range transfer load/17 --to 3"}
	to := storeFlag(cmd, "to", "the `STORE` to lead it (default: any follower)")
	return placeVerb(cmd, func(a *client.Admin, ctx context.Context, key []byte) (client.RangeStatus, error) {
		return a.Transfer(ctx, key, *to)
	})
}

// storeFlag adds a flag that names a store, and is 0 only if it is left out.
func storeFlag(cmd *cobra.Command, name, usage string) *uint64 {
	var id uint64
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		id, err = strconv.ParseUint(text, 10, 64)
		if err != nil || id == 0 {
			return errors.New("it must be a store's id, and those begin at 1")
		}
		return nil
	})
	return &id
}

// placeVerb completes a verb that changes one key's range, and prints the result.
func placeVerb(cmd *cobra.Command, place func(*client.Admin, context.Context, []byte) (client.RangeStatus, error)) *cobra.Command {
	flags, inBase64 := newAdminFlags(cmd), base64Flag(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := decodeArgs(args, 1, *inBase64)
		if err != nil {
			return err
		}
		return flags.run(func(admin *client.Admin) error {
			r, err := place(admin, cmd.Context(), keys[0])
			if err != nil {
				return err
			}
			return flags.print(cmd, adminapi.Placed{Range: r}, "range %d holds %s on stores %v, led by %d", r.ID, span.Span{Start: r.Start, End: r.End}, r.Voters, r.Leader)
		})
	}
	return cmd
}
