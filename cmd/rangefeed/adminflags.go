package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

// adminFlags are the flags of every verb that calls control's admin API.
type adminFlags struct {
	cmd     *cobra.Command
	control *[]string
	certs   *string
	json    *bool
	// acceptLoss is empty unless the verb has added its flag.
	acceptLoss []string
}

func newAdminFlags(cmd *cobra.Command) adminFlags {
	return adminFlags{cmd: cmd, control: controlFlag(cmd), certs: certsFlag(cmd), json: jsonFlag(cmd)}
}

// run calls verb with a client of the control nodes, and explains a long wait.
func (f adminFlags) run(verb func(*client.Admin) error) error {
	return f.runQuietly(func(admin *client.Admin) error {
		stop := explainWait(f.cmd.Context(), admin)
		defer stop()
		return verb(admin)
	})
}

func (f adminFlags) runQuietly(verb func(*client.Admin) error) error {
	admin, err := client.NewAdmin(client.AdminConfig{Control: *f.control, Certs: *f.certs, AcceptLoss: f.acceptLoss})
	if err != nil {
		return err
	}
	defer admin.Close()
	return verb(admin)
}

// print writes a result as JSON if that was asked for, and otherwise as a line of text.
func (f adminFlags) print(cmd *cobra.Command, result any, format string, args ...any) error {
	if *f.json {
		return printJSON(cmd, result)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}
