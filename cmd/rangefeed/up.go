package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/control/quorum"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

const (
	upTimeout       = 2 * time.Minute
	upWatchInterval = 250 * time.Millisecond
)

func init() { register(newUp) }

func newUp() *cobra.Command {
	var control, capture string
	var logFlags []string // Up logs nothing itself, so they are meant for the nodes.
	var unsafeClients *bool
	cfg := cluster.Config{Controls: 3, Customize: func(n *cluster.Node) {
		n.Args = append(n.Args, logFlags...)
		switch {
		case n.Role == cluster.Store && *unsafeClients:
			n.Args = append(n.Args, "--"+unsafeClientsFlag)
		case n.Index == 0 && n.Role == cluster.Control:
			n.Listen = control
		case n.Index == 0 && n.Role == cluster.Capture:
			n.Listen = capture
		}
	}}
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine until Ctrl-C",
		Long: `Up starts three control nodes, the stores and the capture nodes, each as a
process of its own, and stops them all on Ctrl-C. The first control node listens
on ` + defaultControl + ` and the first capture node on ` + defaultCapture + `, where the other
verbs look by default. Each node's log is beside its directory.

If a node exits, the others carry on, and up says how to start it again.
Up trusts this machine's clock, however long ago a kept cluster last ran.`,
		Example: `  rangefeed up
  rangefeed up --data ./cluster --stores 6
  rangefeed up --control-listen 127.0.0.1:8400 --capture-listen 127.0.0.1:8500`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Stores < 3 || cfg.Captures < 0 {
				return usageErrorf("--stores must be at least 3, for three replicas, and --captures at least 0")
			}
			if cfg.Captures == 0 {
				if err := refuseUnused(cmd, "with --captures 0", "capture-listen"); err != nil {
					return err
				}
			}
			for _, name := range []string{"log-level", "log-json"} {
				if f := cmd.Flags().Lookup(name); f.Changed {
					logFlags = append(logFlags, "--"+name+"="+f.Value.String())
				}
			}
			if kept := cluster.KeptStores(cfg.Dir); kept > cfg.Stores && cmd.Flags().Changed("stores") {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s has %d stores. Ranges will wait for those that --stores leaves out, unless they were drained.\n", cfg.Dir, kept)
			} else {
				cfg.Stores = max(cfg.Stores, kept)
			}
			return up(cmd, cfg)
		},
	}
	cmd.Flags().StringVar(&cfg.Dir, "data", "", "`DIR` that keeps the cluster for the next time (default: a temporary one)")
	cmd.Flags().IntVar(&cfg.Stores, "stores", 3, "number of stores; without it, a kept cluster starts all that it has")
	cmd.Flags().IntVar(&cfg.Captures, "captures", 2, "number of capture nodes")
	cmd.Flags().StringVar(&control, "control-listen", defaultControl, "`HOST:PORT` of the first control node")
	cmd.Flags().StringVar(&capture, "capture-listen", defaultCapture, "`HOST:PORT` of the first capture node")
	unsafeClients = newUnsafeClientsFlag(cmd)
	return cmd
}

func up(cmd *cobra.Command, cfg cluster.Config) (err error) {
	c, err := cluster.New(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	for _, n := range c.Nodes() {
		if conn, err := net.Dial("tcp", n.Listen); err == nil {
			_ = conn.Close()
			return fmt.Errorf("%s is in use, perhaps by another `rangefeed up`; stop that, or choose other ports with --control-listen and --capture-listen", n.Listen)
		}
	}
	ctx, log := cmd.Context(), cmd.ErrOrStderr()
	fmt.Fprintf(log, "Starting %d nodes in %s\n", len(c.Nodes()), c.Dir)
	if err := c.Start(); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, upTimeout)
	var confirming sync.WaitGroup
	confirming.Go(func() { confirmClock(starting, c, log) })
	err = c.WaitReady(starting)
	cancel()
	confirming.Wait()
	if err == nil {
		describeCluster(cmd.OutOrStdout(), c)
		if err := reportExits(ctx, log, c); err != nil {
			return err
		}
	} else if ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(log, "Stopping")
	c.Stop()
	return nil
}

// confirmClock vouches for this machine's clock, so that a kept cluster starts after any time.
// If it cannot, the wait for the cluster says why. It cannot vouch for copied directories, so it tells the user of those.
func confirmClock(ctx context.Context, c *cluster.Cluster, log io.Writer) {
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	if err != nil {
		return
	}
	defer admin.Close()
	for sleep.For(ctx, upWatchInterval) {
		if admin.ConfirmClock(ctx, time.Now()) == nil {
			break
		}
	}
	if _, err := admin.Status(ctx); err != nil && strings.Contains(err.Error(), quorum.ErrCopied.Error()) {
		fmt.Fprintf(log, "Waiting for a command in another terminal, because %v\n", err)
	}
}

func describeCluster(out io.Writer, c *cluster.Cluster) {
	for _, n := range c.Nodes() {
		fmt.Fprintf(out, "  %-9s %-16s pid %d\n", n.Name, n.Listen, n.PID())
	}
	fmt.Fprintf(out, "\nThe cluster is ready. Ctrl-C stops it.\n\n  Watch it:    http://%s/\n", c.Controls[0].Listen)
	if len(c.Captures) > 0 {
		// Without grep, an idle feed's checkpoints would scroll any change away.
		fmt.Fprintf(out, "  Read it:     curl -sN http://%s/v1/feed | grep -v '\"count\":0'\n", c.Captures[0].Listen)
	}
	fmt.Fprintf(out, "  Write to it: %s kv put load/17 booked", os.Args[0])
	if control := c.Controls[0].Listen; control != defaultControl || os.Getenv(twinPrefix+"CONTROL") != "" {
		fmt.Fprintf(out, " --control %s", control)
	}
	fmt.Fprintf(out, "\n  PD endpoints for TiKV clients: %s\n", strings.Join(c.ControlAddrs(), ","))
}

// reportExits leaves the rest of the cluster running when a node exits, since
// killing one is a fair thing to try.
func reportExits(ctx context.Context, log io.Writer, c *cluster.Cluster) error {
	exited := map[*cluster.Node]bool{}
	for len(exited) < len(c.Nodes()) {
		if !sleep.For(ctx, upWatchInterval) {
			return nil
		}
		for _, n := range c.Nodes() {
			if !n.Running() && !exited[n] {
				exited[n] = true
				fmt.Fprintf(log, "%s has exited; its log is %s. To start it again:\n  %s %s\n",
					n.Name, n.Log, os.Args[0], strings.Join(n.CommandLine(), " "))
			}
		}
	}
	return errors.New("every node has exited")
}
