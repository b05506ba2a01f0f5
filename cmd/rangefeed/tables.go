package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/kafka"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/span"
)

// maxLooseKeys bounds the search for prefixes, which cannot skip keys that have none.
const maxLooseKeys = 10_000

// destinations have the strictest rules that each kind of sink may have for a tables file.
var destinations = []tables.Destination{
	{Name: "postgres", Check: func(set *tables.Set) error { return postgres.CheckTables(set, true) }},
	{Name: "kafka", Check: kafka.CheckTables},
	{Name: "opensearch", Check: opensearch.CheckTables},
}

func init() {
	register(newTables)
	registerUnder("tables", newTablesPropose)
	registerUnder("tables", newTablesCheck)
}

func newTables() *cobra.Command {
	return &cobra.Command{
		Use:   "tables",
		Short: "Propose and check the file that gives sinks their tables and typed columns",
		Example: `  rangefeed tables propose > tables.yaml
  rangefeed tables check tables.yaml
  rangefeed sink parquet --name warehouse --to ./warehouse --tables tables.yaml`,
	}
}

func newTablesPropose() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose",
		Short: "Print a tables file that fits the data in the store",
		Long: `Print a table for each kind of key under each prefix, with a typed column for each
part of its keys and each field of its values.
Without --prefix, a prefix is whatever comes before a
key's first slash. The types come from each prefix's first rows, so read them
over, and try them on all the data with "rangefeed tables check".`,
		Example: `  rangefeed tables propose > tables.yaml
  rangefeed tables propose --prefix invoice/ --prefix load/ --sample 100000`,
	}
	nodes := newFeedFlags(cmd)
	prefixes := cmd.Flags().StringArray("prefix", nil, "propose a table for the keys that begin with `KEY`; may be repeated")
	rows := cmd.Flags().Int("sample", 10_000, "how many rows of each prefix to look at")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var given [][]byte
		for _, prefix := range *prefixes {
			given = append(given, []byte(prefix))
		}
		switch {
		case *rows < 1:
			return usageErrorf("--sample must be at least 1")
		case len(given) > client.MaxPrefixes || len(span.Outermost(given)) < len(given) && len(given) > 1:
			return usageErrorf("give at most %d prefixes, of which none begins with another", client.MaxPrefixes)
		}
		return nodes.run(cmd, func(c *client.Client) error {
			samples, err := sampleStore(cmd.Context(), c, given, *rows)
			if err != nil {
				return err
			}
			file := tables.Propose(samples, destinations...)
			if _, err := cmd.OutOrStdout().Write(file); err != nil || len(samples) == 0 {
				return err
			}
			if _, err := tables.Parse(file); err != nil {
				return fmt.Errorf("no sink would take this file, so edit it, or choose fewer keys with --prefix: %w", err)
			}
			return nil
		})
	}
	return cmd
}

// eachRow visits a snapshot's rows until visit returns false.
func eachRow(ctx context.Context, c *client.Client, at client.Timestamp, keys client.Keys, visit func(client.Change) bool) error {
	snapshot, err := c.Read(ctx, client.Options{From: &at, Until: &at, Keys: keys, Snapshot: true})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for row, err := range snapshot.Changes(ctx) {
		if err != nil || !visit(row) {
			return err
		}
	}
	return nil
}

func sampleStore(ctx context.Context, c *client.Client, prefixes [][]byte, rows int) ([]*tables.Sample, error) {
	at, err := c.Now(ctx)
	if err == nil && len(prefixes) == 0 {
		prefixes, err = findPrefixes(ctx, c, at)
	}
	if err != nil {
		return nil, err
	}
	var samples []*tables.Sample
	for _, prefix := range prefixes {
		s := &tables.Sample{Prefix: prefix}
		err := eachRow(ctx, c, at, client.Keys{Prefix: prefix}, func(row client.Change) bool {
			s.Add(row.Key, row.Value)
			return s.Rows < rows
		})
		if err != nil {
			return nil, err
		}
		if s.Rows == 0 {
			return nil, fmt.Errorf("no key begins with %q, so there is nothing to propose a table from", prefix)
		}
		samples = append(samples, s)
	}
	return samples, nil
}

// findPrefixes reads one key of each prefix, and then skips to the next prefix.
// If no key has one, it returns the empty prefix.
func findPrefixes(ctx context.Context, c *client.Client, at client.Timestamp) ([][]byte, error) {
	var prefixes [][]byte
	var loose int
	for start := []byte{}; start != nil && loose < maxLooseKeys; {
		if len(prefixes) > client.MaxPrefixes {
			return nil, fmt.Errorf("the keys have more than %d prefixes, such as %q and %q; choose some with --prefix", client.MaxPrefixes, prefixes[0], prefixes[1])
		}
		keys := client.Keys{Start: start}
		start = nil
		err := eachRow(ctx, c, at, keys, func(row client.Change) bool {
			slash := bytes.IndexByte(row.Key, '/')
			if slash < 0 {
				loose++
				return loose < maxLooseKeys
			}
			prefix := slices.Clone(row.Key[:slash+1])
			prefixes, start = append(prefixes, prefix), span.Prefix(prefix).End
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	switch {
	case loose == maxLooseKeys:
		return nil, errors.New("too many keys have no slash to find the prefixes by; name them with --prefix, or take all keys with --prefix ''")
	case len(prefixes)+loose == 0:
		return nil, errors.New("the store has no keys yet, so there is nothing to propose a table from")
	case len(prefixes) == 0:
		return [][]byte{nil}, nil
	case loose > 0:
		slog.Warn("keys without a slash are in no table", "keys", loose)
	}
	return prefixes, nil
}

func newTablesCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Try a tables file on all the data in the store, and list what does not fit",
		Long: `Read a snapshot of the file's prefixes, and print the first misfits of each table.
It exits with code 1 if a value or a key does not fit, since a sink would stop at
it, and if a column is always null or a table has no keys, as after a misspelling.`,
		Example: "  rangefeed tables check tables.yaml",
		Args:    cobra.ExactArgs(1),
	}
	nodes := newFeedFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		set, err := tables.Load(args[0])
		if err != nil {
			return exitError{err, exitUsage}
		}
		return nodes.run(cmd, func(c *client.Client) error { return checkTables(cmd, c, set) })
	}
	return cmd
}

func checkTables(cmd *cobra.Command, c *client.Client, set *tables.Set) error {
	ctx := cmd.Context()
	at, err := c.Now(ctx)
	if err != nil {
		return err
	}
	check := tables.NewCheck(set)
	err = eachRow(ctx, c, at, client.Keys{Prefixes: set.Prefixes()}, func(row client.Change) bool {
		check.Add(row.Key, row.Value)
		return true
	})
	if err != nil {
		return err
	}
	lines, ok := check.Report()
	for _, d := range destinations { // The file may be meant for another kind, so this is no failure.
		if err := d.Check(set); err != nil {
			lines = append(lines, fmt.Sprintf("sink %s may refuse this file: %v", d.Name, err))
		}
	}
	// A file may leave keys out on purpose, so these are no failure. One key stands for each gap.
	for _, gap := range gapsAround(set.Prefixes()) {
		err := eachRow(ctx, c, at, gap, func(row client.Change) bool {
			lines = append(lines, fmt.Sprintf("keys such as %q fit no table and have no table's prefix, so sinks will not read them", row.Key))
			return false
		})
		// A sink's own certificate permits only the file's prefixes.
		if refused, _ := errors.AsType[*client.RefusedError](err); err != nil && (refused == nil || refused.Code != "forbidden") {
			return err
		}
	}
	fmt.Fprintln(cmd.OutOrStdout(), strings.Join(lines, "\n"))
	if !ok {
		return errors.New("the file does not fit the data")
	}
	return nil
}

// gapsAround returns the spans before, between and after some ascending prefixes.
func gapsAround(prefixes [][]byte) (gaps []client.Keys) {
	var start []byte
	for _, prefix := range prefixes {
		if !bytes.Equal(start, prefix) {
			gaps = append(gaps, client.Keys{Start: start, End: prefix})
		}
		start = span.Prefix(prefix).End
	}
	if len(start) > 0 {
		gaps = append(gaps, client.Keys{Start: start})
	}
	return gaps
}
