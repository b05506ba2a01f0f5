package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

// A verb that follows a start of control asks again in each startingInterval, for startingWait.
const startingWait, startingInterval = 30 * time.Second, 200 * time.Millisecond

func init() { registerUnder("store", newAcceptOld) }

func newAcceptOld() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-old",
		Short: "Carry out the --accept-old-stores with which control was started",
		Long: `This gives up every commit that the stores' old disks lack, and all consumers must reload.
Follow docs/backup.md. Control waits for this command, so that flags which are left
on its command line cannot give anything up again after a restore.`,
		Example: "  rangefeed store accept-old",
		Args:    cobra.NoArgs,
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.runQuietly(func(admin *client.Admin) error {
			if err := onceControlServes(cmd.Context(), admin.AcceptOldStores); err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"accepted": true}, "the stores' old disks are accepted")
		})
	}
	return cmd
}

// onceControlServes repeats a call, which must be harmless, while control may be starting.
func onceControlServes(ctx context.Context, call func(context.Context) error) error {
	for began := time.Now(); ; {
		err := call(ctx)
		refusal, refused := errors.AsType[*client.AdminError](err)
		op, failed := errors.AsType[*net.OpError](err)
		starting := refused && refusal.Status == http.StatusServiceUnavailable || failed && op.Op == "dial"
		if !starting || time.Since(began) > startingWait || !sleep.For(ctx, startingInterval) {
			return err
		}
	}
}
