package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() { register(newAbort) }

func newAbort() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abort TXN",
		Short: "Roll back a transaction that has not committed",
		Long: `Roll back a transaction, named by its start timestamp as status shows it.
One that has already committed is left alone, and this fails.`,
		Example: "  rangefeed abort 471534560870400001\n  rangefeed abort 471534560870400001 --key load/17",
		Args:    cobra.ExactArgs(1),
	}
	flags := newAdminFlags(cmd)
	var key []byte
	bytesFlag(cmd, &key, "key", "a `KEY` that it has locked, which saves a search of every range")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		n, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return usageErrorf("%q is not a transaction's start timestamp", args[0])
		}
		txn := client.Timestamp(n)
		return flags.run(func(admin *client.Admin) error {
			if err := admin.AbortTransaction(cmd.Context(), txn, key); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"aborted": txn}, "transaction %s is rolled back", txn)
		})
	}
	return cmd
}
