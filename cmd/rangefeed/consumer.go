package main

import (
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

func init() { register(newConsumer) }

func newConsumer() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consumer",
		Short: "List, show, acknowledge and delete named consumers",
		Long: `A named consumer's acknowledged checkpoint is where its feed resumes, and holds
back garbage collection until it is older than control's --max-hold.`,
	}
	cmd.AddCommand(
		consumerVerb(&cobra.Command{
			Use:     "list",
			Short:   "List the consumers, with their lag and how long their holds have left",
			Example: "  rangefeed consumer list",
		}, listConsumers),
		consumerVerb(&cobra.Command{
			Use:     "show NAME",
			Short:   "Show one consumer",
			Example: "  rangefeed consumer show billing --json",
			Args:    cobra.ExactArgs(1),
		}, showConsumer),
		consumerVerb(&cobra.Command{
			Use:   "ack NAME TIMESTAMP",
			Short: "Create or advance a consumer",
			Example: `  rangefeed consumer ack billing now
  rangefeed consumer ack billing 2027-01-01T00:00:00Z`,
			Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) (err error) {
				if args[1] != "now" {
					_, err = client.ParseTimestamp(args[1])
				}
				return err
			}),
		}, ackConsumer),
		consumerVerb(&cobra.Command{
			Use:     "delete NAME",
			Short:   "Forget a consumer, and release its hold",
			Example: "  rangefeed consumer delete billing",
			Args:    cobra.ExactArgs(1),
		}, deleteConsumer),
	)
	return cmd
}

// A consumerCall returns what --json prints, and the rows of the table.
type consumerCall func(ctx context.Context, c *client.Client, args []string) (any, []client.Consumer, error)

func consumerVerb(cmd *cobra.Command, call consumerCall) *cobra.Command {
	nodes, asJSON := newFeedFlags(cmd), jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return nodes.run(cmd, func(c *client.Client) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), 2*captureTimeout)
			defer cancel()
			result, rows, err := call(ctx, c, args)
			switch {
			case err != nil:
				return err
			case *asJSON:
				return printJSON(cmd, result)
			case rows == nil:
				return nil
			}
			return printConsumers(cmd, rows)
		})
	}
	return cmd
}

func listConsumers(ctx context.Context, c *client.Client, _ []string) (any, []client.Consumer, error) {
	all, err := c.Consumers(ctx)
	all = append([]client.Consumer{}, all...)
	return map[string]any{"consumers": all}, all, err
}

func showConsumer(ctx context.Context, c *client.Client, args []string) (any, []client.Consumer, error) {
	consumer, err := c.Consumer(ctx, args[0])
	return consumer, []client.Consumer{consumer}, err
}

func ackConsumer(ctx context.Context, c *client.Client, args []string) (any, []client.Consumer, error) {
	ts, err := client.ParseTimestamp(args[1])
	if args[1] == "now" {
		ts, err = c.Now(ctx)
	}
	if err == nil {
		err = c.Ack(ctx, args[0], ts)
	}
	if err != nil {
		return nil, nil, err
	}
	return showConsumer(ctx, c, args)
}

func deleteConsumer(ctx context.Context, c *client.Client, args []string) (any, []client.Consumer, error) {
	return struct{}{}, nil, c.DeleteConsumer(ctx, args[0])
}

func printConsumers(cmd *cobra.Command, all []client.Consumer) error {
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "NAME\tCHECKPOINT\tTIME\tLAG\tHOLD LEFT")
	for _, c := range all {
		hold := "lapsed"
		if c.HoldLeft > 0 {
			hold = c.HoldLeft.Round(time.Second).String()
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", c.Name, c.TS, c.TS.Time().Format(client.TimeLayout), c.Lag, hold)
	}
	return w.Flush()
}
