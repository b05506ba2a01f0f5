package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/lab/demo"
)

func init() { register(newDemo) }

func newDemo() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show the feed surviving crashes and splits, in half a minute",
		Long: `Demo starts a local cluster on free ports and runs freight traffic. It kills a
store, splits ranges and kills a capture node while showing changes, checkpoints
and lag. Then it closes a billing period, and compares the feed's totals with the
stores' own. It leaves nothing behind.`,
		Example: "  rangefeed demo",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return demo.Run(cmd.Context(), "", cmd.OutOrStdout(), wantsColour(cmd.OutOrStdout()))
		},
	}
}

func wantsColour(out io.Writer) bool {
	return isTerminal(out) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
}
