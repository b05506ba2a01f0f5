package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
)

// zoneFlag adds the flag by which an operator's verb names a zone. It has no twin, since each node's machine has that set for the node.
func zoneFlag(cmd *cobra.Command, zone *string, usage string) {
	cmd.Flags().StringVar(zone, "zone", "", usage)
	annotate(cmd.Flags().Lookup("zone"), ignoresTwin)
}

// ownZoneFlag adds the flag by which a reader says where it runs.
func ownZoneFlag(cmd *cobra.Command, zone *string) {
	cmd.Flags().StringVar(zone, "zone", "", "prefer the capture nodes of the zone with this `NAME`, in which this command runs")
}

// takeStoreOrZone has a verb take either one store's id, or --zone.
func takeStoreOrZone(cmd *cobra.Command, zone *string) {
	zoneFlag(cmd, zone, "the stores of the zone with this `NAME`, in place of an ID")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) > 1 || (len(args) == 0) == (*zone == "") {
			return usageErrorf("give one store's ID, or --zone, but not both")
		}
		return nil
	}
}

// orWholeZone adds --zone to `store lost`.
func orWholeZone(cmd *cobra.Command, flags adminFlags) *cobra.Command {
	var zone string
	takeStoreOrZone(cmd, &zone)
	one := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if zone == "" {
			return one(cmd, args)
		}
		return flags.run(func(admin *client.Admin) error {
			lost, err := admin.LoseZone(cmd.Context(), zone)
			if err != nil {
				return err
			}
			return flags.print(cmd, map[string]any{"stores": lost, "state": "lost"}, "stores %v are lost", lost)
		})
	}
	return cmd
}

// writeZones adds the lines on zones, and on the operator's orders to repair.
func (v statusView) writeZones(w io.Writer) {
	if text := v.DescribeUnzoned(); text != "" {
		fmt.Fprintf(w, "zones\t%s\n", text)
	}
	for _, z := range v.Zones {
		fmt.Fprintf(w, "zone %s\t%s\n", z.Name, z.Describe())
	}
	if text := v.Repair.Describe(); text != "" {
		fmt.Fprintf(w, "repair\t%s\n", text)
	}
}
