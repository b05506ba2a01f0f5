package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { register(newAudit) }

func newAudit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit",
		Short: "Have the stores count an interval's changes, without capture",
		Long: `Print the count and digest of the changes above --from and at or below --until,
as the stores compute them from their own data. They should equal the sums of a
feed's checkpoints over the same interval and keys.

A TIMESTAMP is decimal, an RFC 3339 time, or a time ago such as -5m.`,
		Example: `  rangefeed audit --from 2027-01-01T09:00:00Z --until 2027-01-01T10:00:00Z
  rangefeed audit --from -10m --until -1m --prefix load/ --json`,
	}
	var from, until *client.Timestamp
	var keys client.Keys
	flags := newAdminFlags(cmd)
	cmd.Flags().Var(earlyTime(&from), "from", "count changes above this (required)")
	cmd.Flags().Var(lateTime(&until), "until", "count changes at or below this (required)")
	require(cmd, "from", "until")
	keyFilterFlags(cmd, &keys)
	acceptLossFlag(cmd, &flags.acceptLoss)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := checkInterval(from, until); err != nil {
			return err
		}
		return flags.run(func(admin *client.Admin) error {
			if err := cmp.Or(settleTimes(cmd, presentOf(admin)), checkInterval(from, until)); err != nil {
				return err
			}
			sum, err := admin.Audit(cmd.Context(), *from, *until, keys)
			if err != nil {
				return err
			}
			reply := adminapi.Audit{Count: sum.Count, Digest: fmt.Sprintf("%016x", sum.Digest)}
			return flags.print(cmd, reply, "count=%d digest=%s", reply.Count, reply.Digest)
		})
	}
	return cmd
}
