package main

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func init() { registerUnder("sink", newSinkVerify) }

func newSinkVerify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify NAME END",
		Short: "Prove that a closed period in PostgreSQL is as it was closed",
		Long: `Read the changes of the closed period that ends at END, and the state at its end,
and compare them with the receipt that the cluster took at the close. The
cluster need not have the period's history. The command only reads, and may run
beside the sink. It exits with code 1 if anything differs.`,
		Example: `  rangefeed sink verify billing 2027-01-01T13:00:00Z \
      --url postgres://localhost/billing --tables tables.yaml`,
		Args: cobra.ExactArgs(2),
	}
	cfg := postgres.Config{History: true}
	nodes, asJSON, f := newFeedFlags(cmd), jsonFlag(cmd), cmd.Flags()
	f.StringVar(&cfg.URL, "url", "", "the database's `URL`; PGPASSWORD and the like work too (required)")
	f.Func("tables", "the sink's tables `FILE`, if it has one", func(path string) (err error) {
		cfg.Tables, err = tables.Load(path)
		return err
	})
	only := f.String("table", "", "without --tables, the `NAME` of the sink's one table (default: the sink's)")
	cmd.MarkFlagsMutuallyExclusive("table", "tables")
	require(cmd, "url")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		end, err := time.Parse(time.RFC3339, args[1])
		for _, layout := range []string{"2006-01-02 15:04:05Z07", "2006-01-02 15:04:05Z07:00"} { // As psql prints it.
			if err != nil {
				end, err = time.Parse(layout, args[1])
			}
		}
		if err != nil {
			return usageErrorf("the period's end is %q, and must be a time with its zone, such as 2027-01-01T13:00:00Z", args[1])
		}
		cfg.Name, cfg.Tables = args[0], cmp.Or(cfg.Tables, tables.Default(cmp.Or(*only, args[0])))
		ledger, err := postgres.New(cfg)
		if err != nil {
			return exitError{err, exitUsage}
		}
		return nodes.run(cmd, func(c *client.Client) error {
			v, err := ledger.Verify(cmd.Context(), end, c)
			if err != nil {
				return err
			}
			if *asJSON {
				return printJSON(cmd, v)
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "The period from %s to %s is as it was closed: %d changes, of which %d were discarded, with digest %s.\nThe cluster has had its receipt since %s.\n",
				v.Start.Format(time.RFC3339), v.End.Format(time.RFC3339), v.Changes, v.Refused, v.Digest, v.KeptBy.Format(time.RFC3339))
			return err
		})
	}
	return cmd
}
