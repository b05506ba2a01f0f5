package main

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/adminapi"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/backup"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// restoreFromFlags adds the flags of `restore --from`, and returns what carries it out.
func restoreFromFlags(cmd *cobra.Command, flags adminFlags) (restore func() error) {
	var o backup.RestoreOptions
	open := locationFlags(cmd, "from")
	cmd.Flags().Var(optionalTimestamp{&o.At}, "at", "with --from, restore the state as of this (default: the latest that the location has)")
	cmd.Flags().Var(optionalTimestamp{&o.Backup}, "backup", "with --from, start from the backup with this timestamp (default: the last at or before --at)")
	return func() error {
		from, err := open()
		if err != nil {
			return err
		}
		cluster, err := flags.connectForBackups()
		if err != nil {
			return err
		}
		defer cluster.Close()
		r, err := cluster.Restore(cmd.Context(), from, o)
		if err != nil {
			return unlessInterrupted(cmd, err)
		}
		audit := func(s *pb.ArchiveSum) adminapi.Audit {
			return adminapi.Audit{Count: s.GetCount(), Digest: fmt.Sprintf("%016x", s.GetDigest())}
		}
		result := struct {
			client.Restore
			Backup  client.Timestamp `json:"backup"`
			At      client.Timestamp `json:"at"`
			Rows    adminapi.Audit   `json:"rows"`
			Changes adminapi.Audit   `json:"changes"`
		}{r.Restore, r.Backup, r.At, audit(r.Rows), audit(r.Changes)}
		return flags.print(cmd, result, "Restored %s rows and %s later changes, up to %s.\nServing as cluster %d.\n%s", humanize.Comma(int64(result.Rows.Count)),
			humanize.Comma(int64(result.Changes.Count)), archive.Moment(r.At), r.ClusterID, strings.Join(describeLineage(r.Lineage), "\n"))
	}
}
