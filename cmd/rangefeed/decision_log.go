package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
)

func init() { register(newDecisionLog) }

func newDecisionLog() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "decision-log [auto|off|shadow|on]",
		Short: "Show or switch the log of decisions, which keeps slow stores from delaying the checkpoint",
		Long: `With the log on, control syncs each commit timestamp of a sequenced commit before it gives it out,
and the checkpoint no longer waits for the slowest store. In shadow, all of that runs and is
checked, but the checkpoint waits as it does with the log off. You can switch at any time.

Until you choose a mode, and after auto, the log is on from 32 stores and off again below 24.`,
		Example: `  rangefeed decision-log           # show the mode
  rangefeed decision-log shadow`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := newAdminFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var mode client.LogMode
		if len(args) > 0 {
			if err := mode.Set(args[0]); err != nil {
				return usageErrorf("%v", err)
			}
		}
		return flags.run(func(admin *client.Admin) error {
			if mode != "" {
				if err := admin.SetDecisionLog(cmd.Context(), mode); err != nil {
					return err
				}
				return flags.print(cmd, map[string]any{"mode": mode}, "the log of decisions is %s", describeLogMode(adminapi.DecisionLog{Mode: mode}))
			}
			status, err := admin.Status(cmd.Context())
			if err != nil {
				return err
			}
			return flags.print(cmd, status.DecisionLog, "the log of decisions is %s", describeLogMode(status.DecisionLog))
		})
	}
	return cmd
}

// writeDecisionLog is silent while the log is off.
func (v statusView) writeDecisionLog(w io.Writer) {
	if log := v.DecisionLog; log.Mode == adminapi.LogShadow || log.Mode == adminapi.LogOn {
		fmt.Fprintf(w, "decisions\tthe log is %s\n", describeLogMode(log))
	}
}

func describeLogMode(log adminapi.DecisionLog) string {
	mode := "off" // An earlier release names none.
	switch log.Mode {
	case adminapi.LogShadow:
		mode = "in shadow"
	case adminapi.LogOn:
		mode = "on"
	case adminapi.LogAuto:
		mode = "on or off by the number of stores"
	}
	if log.Auto {
		mode += " because of the number of stores"
	}
	if log.Suspended {
		mode += ", but suspended until all ranges work again"
	}
	return mode
}
