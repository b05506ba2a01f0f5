package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// pauseTimeout is how long `sink pause` waits for the processes. It exceeds the time after which one that was killed counts as silent.
const pauseTimeout = time.Minute

func init() {
	registerUnder("sink", func() *cobra.Command {
		return sinkRecordVerb(&cobra.Command{
			Use: "list", Short: "List the sinks, each with all its partitions", Example: "  rangefeed sink list", Args: cobra.NoArgs,
		}, func(ctx context.Context, c *client.Client, _ string) (client.SinkRecords, error) {
			return c.Sinks(ctx, "")
		}, writeSinks)
	})
	registerUnder("sink", func() *cobra.Command {
		return sinkRecordVerb(&cobra.Command{
			Use: "show NAME", Short: "Show a sink's tables, and what each partition is doing", Example: "  rangefeed sink show billing",
		}, findSink, writeSink)
	})
	registerUnder("sink", func() *cobra.Command {
		return sinkRecordVerb(&cobra.Command{
			Use: "pause NAME", Short: "Have a sink leave its destination alone until it is resumed", Example: "  rangefeed sink pause billing",
			Long: `Tell every partition of a sink to disconnect from its destination, and wait until
all have. The pause outlasts restarts, and standbys keep to it. The sink's hold
keeps the history meanwhile, for as long as control's --max-hold.`,
		}, pauseSink, writeSinks)
	})
	registerUnder("sink", func() *cobra.Command {
		return sinkRecordVerb(&cobra.Command{
			Use: "resume NAME", Short: "Let a paused sink go on", Example: "  rangefeed sink resume billing",
		}, func(ctx context.Context, c *client.Client, name string) (client.SinkRecords, error) {
			if found, err := findSink(ctx, c, name); err != nil {
				return found, err
			}
			return c.ResumeSink(ctx, name)
		}, func(w io.Writer, r client.SinkRecords) {
			fmt.Fprintln(w, "The sink's processes go on within a few seconds.")
		})
	})
	registerUnder("sink", func() *cobra.Command {
		return sinkRecordVerb(&cobra.Command{
			Use: "delete NAME", Short: "Forget a sink that has been stopped, and release its holds", Example: "  rangefeed sink delete billing",
			Long: `Release the name and the holds of every partition of a sink. Stop its processes
first. The destination stays as it is, and the cluster keeps the sink's discards
and receipts.`,
		}, func(ctx context.Context, c *client.Client, name string) (client.SinkRecords, error) {
			found, err := findSink(ctx, c, name)
			if err != nil {
				return found, err
			}
			return found, c.DeleteSink(ctx, found.Sinks[0])
		}, func(io.Writer, client.SinkRecords) {})
	})
}

func sinkRecordVerb(cmd *cobra.Command, call func(context.Context, *client.Client, string) (client.SinkRecords, error), write func(io.Writer, client.SinkRecords)) *cobra.Command {
	nodes, asJSON := newFeedFlags(cmd), jsonFlag(cmd)
	if cmd.Args == nil {
		cmd.Args = cobra.ExactArgs(1)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		name := strings.Join(args, "")
		if sink, _, isPart := strings.Cut(name, "."); isPart || len(args) > 0 && name == "" {
			return usageErrorf("give the name of the whole sink, such as %s; `rangefeed consumer` has the commands for one partition's hold", cmp.Or(sink, "billing"))
		}
		return nodes.run(cmd, func(c *client.Client) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), pauseTimeout+2*captureTimeout)
			defer cancel()
			records, err := call(ctx, c, name)
			if err != nil {
				return err
			} else if *asJSON {
				return printJSON(cmd, records)
			}
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			write(w, records)
			return w.Flush()
		})
	}
	return cmd
}

func findSink(ctx context.Context, c *client.Client, name string) (client.SinkRecords, error) {
	found, err := c.Sinks(ctx, name)
	if err == nil && len(found.Sinks) == 0 {
		err = fmt.Errorf("there is no sink named %q; `rangefeed sink list` shows those that there are", name)
	}
	return found, err
}

func pauseSink(ctx context.Context, c *client.Client, name string) (client.SinkRecords, error) {
	found, err := c.PauseSink(ctx, name)
	for began := time.Now(); err == nil && len(found.Sinks) > 0; found, err = findSink(ctx, c, name) {
		s := found.Sinks[0]
		// A report from before the order may be of an earlier pause.
		i := slices.IndexFunc(s.Partitions, func(p adminapi.Sink) bool {
			return p.IsAlive() && (p.State != string(client.SinkPaused) || p.Heard < s.Paused)
		})
		silent := slices.IndexFunc(s.Partitions, func(p adminapi.Sink) bool { return p.State == adminapi.SinkSilent })
		switch {
		case i < 0 && silent >= 0:
			return found, fmt.Errorf("the order stands, but %s on %s is silent, and may still write if it is only stalled or cut off; make sure that its process has ended, or run this again once it reports",
				s.Partitions[silent].Name, s.Partitions[silent].Host)
		case i < 0:
			return found, nil
		case s.Paused == 0:
			return found, fmt.Errorf("%s has been resumed meanwhile", name)
		case time.Since(began) > pauseTimeout:
			return found, fmt.Errorf("the order stands, but %s on %s is still %s (%s); it pauses once that call returns, unless it is of an earlier release, which you must stop",
				s.Partitions[i].Name, s.Partitions[i].Host, s.Partitions[i].State, cmp.Or(s.Partitions[i].Activity, "it waits for nothing"))
		}
		sleep.For(ctx, 200*time.Millisecond)
	}
	return found, err
}

func writeSinks(w io.Writer, r client.SinkRecords) {
	fmt.Fprintln(w, "SINK\tKIND\tSTATE\tLAG\tTABLES")
	for _, s := range r.Sinks {
		kind, lag, states := "-", "-", map[string]int{}
		var oldest client.Timestamp
		for _, p := range s.Partitions {
			if kind = p.Kind; p.Checkpoint != 0 {
				oldest = min(cmp.Or(oldest, p.Checkpoint), p.Checkpoint)
			}
			states[p.State]++
		}
		if oldest != 0 {
			lag = ageAt(r.Now, oldest).String()
		}
		var described []string
		for _, state := range slices.Sorted(maps.Keys(states)) {
			if len(s.Partitions) > 1 {
				state = fmt.Sprint(states[state], " ", state)
			}
			described = append(described, state)
		}
		if s.Paused != 0 && (len(s.Partitions) == 0 || states[string(client.SinkPaused)] < len(s.Partitions)) {
			described = append(described, "told to pause")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", s.Name, kind, strings.Join(described, ", "), lag, cmp.Or(strings.Join(slices.Sorted(maps.Keys(s.Tables)), ", "), "-"))
	}
}

func ageAt(now, ts client.Timestamp) time.Duration {
	return statusView{ClusterStatus: &client.ClusterStatus{Now: now}}.age(ts)
}

func writeSink(w io.Writer, r client.SinkRecords) {
	s, at := r.Sinks[0], func(ts client.Timestamp) string { return ts.Time().Format(time.RFC3339) }
	fmt.Fprintf(w, "Sink:\t%s\n", s.Name)
	if s.Paused != 0 {
		fmt.Fprintf(w, "Paused:\tsince %s\n", at(s.Paused))
	}
	if s.Settings != "" {
		fmt.Fprintf(w, "Settings:\t%s\nRevision:\t%d, since %s\n", s.Settings, s.Revision, at(s.Defined))
	}
	if s.LastReceipt != 0 {
		fmt.Fprintf(w, "Last receipt:\tfor the period that ends at %s\n", at(s.LastReceipt+1))
	}
	if s.Discards > 0 {
		fmt.Fprintf(w, "Discards:\t%d\n", s.Discards)
	}
	for _, table := range slices.Sorted(maps.Keys(s.Tables)) {
		fmt.Fprintf(w, "\nTable %s: %s\n", table, s.Tables[table])
		writeReloads(w, s, table)
		for _, name := range slices.Sorted(maps.Keys(s.Columns)) {
			if column, ok := strings.CutPrefix(name, table+"."); ok {
				fmt.Fprintf(w, "  %s\t%s\n", column, s.Columns[name])
			}
		}
	}
	fmt.Fprintln(w, "\nPARTITION\tKIND\tHOST\tSTATE\tLAG\tINTERVAL\tLAST ERROR")
	for _, p := range s.Partitions {
		fmt.Fprintln(w, statusView{ClusterStatus: &client.ClusterStatus{Now: r.Now}}.sinkLine(p))
	}
	fmt.Fprintln(w, "\nHOLD\tCHECKPOINT\tLAPSES")
	for _, c := range s.Consumers {
		fmt.Fprintf(w, "%s\t%s\t%s\n", c.Name, at(c.Checkpoint), at(c.Expires))
	}
}
