package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() {
	register(func() *cobra.Command {
		return &cobra.Command{
			Use: "permit", Short: "Ask whether a node, a rack or a zone may be stopped",
			Example: "  rangefeed permit take 10.0.0.4:7600 --wait 30m && systemctl restart rangefeed@store",
		}
	})
	registerUnder("permit", newPermitTake)
	registerUnder("permit", newPermitRelease)
	registerUnder("permit", newPermitList)
}

func newPermitTake() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "take [NODE...]",
		Short: "Get leave to stop some nodes, or the reason why not",
		Long: `Take succeeds only if every range, control and the feed can go on without these nodes, and
without all the others that have permits. Name a node by its advertised address, or a store by its id.

A permit is good for one restart. It ends when its node has been stopped with SIGTERM and has caught
up again, or when its store has been replaced. It does not expire, and it outlasts a crash. So
release one that you will not use, or whose node you have killed or reset.`,
		Example: `  rangefeed permit take 7                       # store 7
  rangefeed permit take --rack r3 --wait 30m    # waits until the last rack has caught up
  rangefeed permit take --zone eu-west-1a       # its stores, control node and capture nodes`,
		Args: cobra.ArbitraryArgs,
	}
	flags, req := newAdminFlags(cmd), permitFlags(cmd, "a `NAME` that no other asker uses; with it you can ask again (default: this host's, with a random part)")
	cmd.Flags().DurationVar(&req.For, "for", adminapi.DefaultPermitTime, "how long the stores may stay down before their replicas are replaced")
	wait := cmd.Flags().Duration("wait", 0, "keep asking for so long (default: ask once)")
	cmd.RunE = func(cmd *cobra.Command, nodes []string) error {
		if err := selectNodes(req, nodes); err != nil {
			return err
		}
		if req.For <= 0 || *wait < 0 {
			return usageErrorf("--for must be above zero, and --wait at least zero")
		}
		if req.Holder == "" {
			host, _ := os.Hostname() // The random part is enough.
			req.Holder = host + "/" + rand.Text()[:8]
		}
		return flags.run(func(admin *client.Admin) error {
			permits, err := takePermits(cmd, admin, *req, *wait)
			if err != nil {
				return err
			}
			return printPermits(cmd, flags, permits)
		})
	}
	return cmd
}

func takePermits(cmd *cobra.Command, admin *client.Admin, req client.PermitRequest, wait time.Duration) ([]client.Permit, error) {
	if wait == 0 {
		return admin.TakePermits(cmd.Context(), req)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), wait)
	defer cancel()
	var said string
	return admin.AwaitPermits(ctx, req, func(refusal error) {
		if refusal.Error() != said {
			said = refusal.Error()
			fmt.Fprintln(cmd.ErrOrStderr(), "waiting:", said)
		}
	})
}

func newPermitRelease() *cobra.Command {
	cmd := &cobra.Command{
		Use: "release [NODE...]", Short: "End the permits of nodes that will not be stopped, or will not come back",
		Example: "  rangefeed permit release --rack r3", Args: cobra.ArbitraryArgs,
	}
	flags, req := newAdminFlags(cmd), permitFlags(cmd, "end only the permits of the holder with this `NAME`")
	cmd.RunE = func(cmd *cobra.Command, nodes []string) error {
		if err := selectNodes(req, nodes); err != nil {
			return err
		}
		return flags.run(func(admin *client.Admin) error {
			if err := admin.ReleasePermits(cmd.Context(), *req); err != nil {
				return err
			}
			return flags.print(cmd, struct{}{}, "released")
		})
	}
	return cmd
}

func newPermitList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show the permits that have not ended", Example: "  rangefeed permit list"}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(func(admin *client.Admin) error {
			status, err := admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			return printPermits(cmd, flags, status.Permits)
		})
	}
	return cmd
}

func permitFlags(cmd *cobra.Command, holderUsage string) *client.PermitRequest {
	req := &client.PermitRequest{}
	cmd.Flags().StringVar(&req.Rack, "rack", "", "all the stores of the rack with this `NAME`, in place of a list of nodes")
	annotate(cmd.Flags().Lookup("rack"), ignoresTwin) // A store's machine has it set for the store.
	zoneFlag(cmd, &req.Zone, "all the nodes of the zone with this `NAME`, or with --rack, that rack of this zone")
	cmd.Flags().StringVar(&req.Holder, "holder", "", holderUsage)
	return req
}

func selectNodes(req *client.PermitRequest, nodes []string) error {
	if req.Nodes = nodes; (len(nodes) == 0) == (req.Rack+req.Zone == "") {
		return usageErrorf("name some nodes, each by its address or a store's id, or give --rack or --zone, but not both")
	}
	return nil
}

func printPermits(cmd *cobra.Command, flags adminFlags, permits []client.Permit) error {
	if *flags.json {
		return printJSON(cmd, adminapi.Permits{Permits: permits})
	}
	writePermits(cmd.OutOrStdout(), "", permits)
	return nil
}

func writePermits(w io.Writer, prefix string, permits []client.Permit) {
	for _, p := range permits {
		node, repair := p.Role+" node", ""
		if p.Store != 0 {
			node, repair = fmt.Sprintf("store %d at", p.Store), "; repair waits until "+p.RepairAt.Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s%s %s may be stopped by %q%s\n", prefix, node, p.Address, p.Holder, repair)
	}
}
