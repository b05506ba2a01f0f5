package main

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

const (
	// captureTimeout is how long a verb tries to reach a capture node.
	captureTimeout = 5 * time.Second
	// oracleTimeout is how long it then waits for control, unless it follows the feed.
	oracleTimeout = 30 * time.Second
)

// feedFlags are the flags of every verb that talks to the capture nodes.
type feedFlags struct {
	capture *[]string
	certs   *string
	zone    string // Only for the verbs that read feeds.
}

func newFeedFlags(cmd *cobra.Command) feedFlags {
	return feedFlags{capture: captureFlag(cmd), certs: certsFlag(cmd)}
}

// run calls verb with a client that has reached control through a capture node.
func (f feedFlags) run(cmd *cobra.Command, verb func(*client.Client) error) error {
	return f.follow(cmd, func(c *client.Client) error {
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), oracleTimeout,
			errors.New("a capture node answers, but gets no timestamp from control (see `rangefeed status`)"))
		defer cancel()
		if _, err := c.Now(ctx); err != nil {
			return err
		}
		return verb(c)
	})
}

// follow calls verb with a client that has reached a capture node. The verb waits for the rest of the cluster itself.
func (f feedFlags) follow(cmd *cobra.Command, verb func(*client.Client) error) error {
	c, err := client.New(client.Config{Addresses: *f.capture, Zone: f.zone, Certs: *f.certs, Log: slog.Default()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), captureTimeout,
		errors.New("no capture node answered (is `rangefeed up` running, and is --capture right?)"))
	defer cancel()
	if err := c.Reach(ctx); err != nil {
		return err
	}
	return verb(c)
}

// bytesFlag adds --NAME and --NAME-base64.
func bytesFlag(cmd *cobra.Command, b *[]byte, name, usage string) {
	cmd.Flags().Func(name, usage, func(text string) error {
		*b = []byte(text)
		return nil
	})
	cmd.Flags().Func(name+"-base64", fmt.Sprintf("--%s in `BASE64`", name), func(text string) (err error) {
		*b, err = base64.StdEncoding.DecodeString(text)
		return err
	})
	cmd.MarkFlagsMutuallyExclusive(name, name+"-base64")
}

// keyFilterFlags adds the flags that select keys.
func keyFilterFlags(cmd *cobra.Command, keys *client.Keys) {
	cmd.Flags().Func("prefix", "only keys that begin with `KEY`; repeat it for several in one feed", func(text string) error {
		keys.Prefixes = append(keys.Prefixes, []byte(text))
		return keys.Check()
	})
	cmd.Flags().Func("prefix-base64", "--prefix in `BASE64`; repeat it likewise", func(text string) error {
		prefix, err := base64.StdEncoding.DecodeString(text)
		keys.Prefixes = append(keys.Prefixes, prefix)
		return errors.Join(err, keys.Check())
	})
	repeatable(cmd, "prefix", "prefix-base64")
	bytesFlag(cmd, &keys.Start, "start", "only keys at or above `KEY`")
	bytesFlag(cmd, &keys.End, "end", "only keys below `KEY`")
	for _, prefix := range []string{"prefix", "prefix-base64"} {
		for _, bound := range []string{"start", "start-base64", "end", "end-base64"} {
			cmd.MarkFlagsMutuallyExclusive(prefix, bound)
		}
	}
	cmd.Flags().Func("partition", "only keys whose XXH64 mod N is I, given as `I/N`", func(text string) (err error) {
		keys.Partition, err = client.ParsePartition(text)
		return err
	})
}

// acceptLossFlag adds --accept-loss.
func acceptLossFlag(cmd *cobra.Command, ids *[]string) {
	cmd.Flags().StringSliceVar(ids, "accept-loss", nil, "go on across the declared losses with these `IDS`, as after a restore; exit 5 at any other")
}

// checkInterval refuses an interval that ends before it begins.
func checkInterval(from, until *client.Timestamp) error {
	if from != nil && until != nil && *until < *from {
		return usageErrorf("--until is below --from")
	}
	return nil
}

// feedExit returns the result of a verb that follows the feed. A signal is the only way to end
// one that has no --until. With --until, scripts take exit code 0 to mean that all has arrived.
func feedExit(ctx context.Context, until *client.Timestamp, err error) error {
	switch {
	case err == nil || ctx.Err() == nil:
		return err
	case until != nil && *until == timestamp.Max: // A time ago has no value until the cluster answers.
		return errors.New("stopped before it had finished with --until")
	case until != nil:
		return fmt.Errorf("stopped before it had finished with --until %s", until)
	}
	return nil
}
