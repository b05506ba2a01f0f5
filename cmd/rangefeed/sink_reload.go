package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func init() {
	registerUnder("sink", newSinkReload)
	registerUnder("sink", func() *cobra.Command {
		return reloadVerb(&cobra.Command{
			Use: "retire NAME TABLE", Short: "Have a sink stop writing one table, for good", Example: "  rangefeed sink retire billing trips",
			Long: `Tell a sink to give a table no more changes. Its other tables go on. The table
stays in the destination as it is, and its closed periods keep their answers.
This cannot be undone.`,
		}, func(_ *client.Client, _ client.SinkRecord, order *client.SinkReload) (string, error) {
			order.Retire = true
			return "The sink gives the table its changes up to now, and then stops writing it.", nil
		})
	})
}

func newSinkReload() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reload NAME TABLE", Short: "Mend one table of a sink, or give it a new filter or mask, while the others go on",
		Long: `Tell a sink to make one table equal to the store again. The sink's tables all go
on taking changes meanwhile, and a reload that is interrupted resumes.

With --tables, the table also gets that file's where, omit, keep and mask. The
command first tries them on all the table's rows. Restart the sink's processes
with the file afterwards.`,
		Example: `  rangefeed sink reload search loads
  rangefeed sink reload search loads --prefix load/eu/
  rangefeed sink reload billing invoices --tables tables.yaml`,
	}
	prefix := cmd.Flags().String("prefix", "", "reload only the keys that begin with `KEY`")
	file := cmd.Flags().String("tables", "", "the tables `FILE` that has the table's new rules")
	cmd.MarkFlagsMutuallyExclusive("prefix", "tables")
	return reloadVerb(cmd, func(c *client.Client, s client.SinkRecord, order *client.SinkReload) (string, error) {
		if order.Prefix = []byte(*prefix); *file == "" {
			own, _ := tables.WithheldPrefix(s.Tables[order.Table])
			if !strings.HasPrefix(*prefix, own) && !strings.HasPrefix(own, *prefix) {
				return "", usageErrorf("the keys of %s begin with %q, so none has the prefix %q", order.Table, own, *prefix)
			}
			return "The sink begins within a few seconds, or when it is next started.", nil
		}
		set, err := tables.Load(*file)
		if err != nil {
			return "", exitError{err, exitUsage}
		}
		i := slices.IndexFunc(set.Tables, func(t *tables.Table) bool { return t.Name == order.Table })
		if i < 0 {
			return "", usageErrorf("%s has no table %q", *file, order.Table)
		}
		t := set.Tables[i]
		if has := s.Tables[t.Name]; has != "" && !strings.HasPrefix(has, tables.WithoutRules(t.Settings())+" ") {
			return "", fmt.Errorf("the sink's table has [%s], and a reload changes only its where, omit, keep and mask; for other keys or formats, add a table with a new name", has)
		}
		order.Rules = new(tables.RulesOf(t.Settings()))
		tried, err := tryRules(cmd.Context(), c, set, t)
		return tried + "\nNow restart the sink's processes with " + *file + ". The reload begins then.", err
	})
}

// tryRules fails if a table's rules would stop a sink, or name a field that no row has.
func tryRules(ctx context.Context, c *client.Client, set *tables.Set, t *tables.Table) (string, error) {
	at, err := c.Now(ctx)
	if err != nil {
		return "", err
	}
	check := tables.NewCheck(set)
	err = eachRow(ctx, c, at, client.Keys{Prefix: t.Prefix}, func(row client.Change) bool {
		if t.Owns(row.Key) {
			check.Add(row.Key, row.Value)
		}
		return true
	})
	if faults := check.Faults(t); err == nil && len(faults) > 0 {
		return "", fmt.Errorf("no order has been given, because the rules do not fit the store's rows:\n%s", strings.Join(faults, "\n"))
	}
	taken, leftOut := check.Count(t)
	return fmt.Sprintf("The rules take %d of the %d rows of %s.", taken, taken+leftOut, t.Name), err
}

// reloadVerb gives a sink the order that prepare completes. That returns what happens next.
func reloadVerb(cmd *cobra.Command, prepare func(*client.Client, client.SinkRecord, *client.SinkReload) (string, error)) *cobra.Command {
	nodes := newFeedFlags(cmd)
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if sink, _, isPart := strings.Cut(args[0], "."); isPart || args[0] == "" || args[1] == "" {
			return usageErrorf("give the name of the whole sink, such as %s, and that of one of its tables", cmp.Or(sink, "billing"))
		}
		return nodes.run(cmd, func(c *client.Client) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), captureTimeout)
			defer cancel()
			found, err := findSink(ctx, c, args[0])
			if err != nil {
				return err
			}
			order := client.SinkReload{Table: args[1]}
			next, err := prepare(c, found.Sinks[0], &order)
			if err != nil {
				return err
			}
			ctx, cancel = context.WithTimeout(cmd.Context(), captureTimeout)
			defer cancel()
			if _, err = c.ReloadSink(ctx, args[0], order); err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s\n`rangefeed sink show %s` says when it is done.\n", next, args[0])
			}
			return err
		})
	}
	return cmd
}

// writeReloads describes the last order of a table.
func writeReloads(w io.Writer, s client.SinkRecord, table string) {
	for _, o := range slices.Backward(s.Reloads) {
		if o.Table != table {
			continue
		}
		what, state := "reload", fmt.Sprintf("done by %d of %d partitions", len(o.FinishedBy), len(s.Partitions))
		if o.Retire {
			what = "retire"
		} else if len(o.Prefix) > 0 {
			what = fmt.Sprintf("reload %q", o.Prefix)
		}
		if o.Rules != nil && *o.Rules != tables.RulesOf(s.Tables[table]) {
			state = fmt.Sprintf("waiting for a restart with the rules [%s]", *o.Rules)
		} else if len(o.FinishedBy) >= max(len(s.Partitions), 1) {
			state = "done"
		}
		fmt.Fprintf(w, "  The order of %s to %s it: %s\n", o.Ordered.Time().Format(time.RFC3339), what, state)
		return
	}
}
