package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/backup"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// These verbs work on a backup location, and need no cluster.

func init() {
	registerUnder("backup", newBackupList)
	registerUnder("backup", newBackupCheck)
	registerUnder("backup", newBackupPrune)
	registerUnder("backup", newBackupForgetStandby)
}

// locationVerb gives cmd the flags of a location, and prints the result of verb as JSON, or else its text.
// A verb may fail and yet have a result.
func locationVerb(cmd *cobra.Command, verb func(*archive.Archive) (result any, text string, err error)) *cobra.Command {
	open, output := locationFlags(cmd, "from"), adminFlags{json: jsonFlag(cmd)}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		location, err := open()
		if err != nil {
			return err
		}
		result, text, err := verb(location)
		if result == nil {
			return err
		}
		return errors.Join(err, output.print(cmd, result, "%s", text))
	}
	return cmd
}

type logJSON struct {
	Name       string           `json:"name"`
	Partitions uint32           `json:"partitions"`
	From       client.Timestamp `json:"from"`
	Until      client.Timestamp `json:"until"`
	// State is whole, partial if a partition has written nothing, or damaged.
	State string `json:"state"`
}

type standbyJSON struct {
	ClusterID uint64           `json:"cluster_id,string"`
	Reached   client.Timestamp `json:"reached"`
}

func newBackupList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List a location's backups and logs, and the times that can be restored",
		Example: "  rangefeed backup list --from /mnt/backups",
	}
	return locationVerb(cmd, func(location *archive.Archive) (any, string, error) {
		contents, err := location.Contents(cmd.Context())
		if err != nil {
			return nil, "", err
		}
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		clock := func(ts client.Timestamp) string { return ts.Time().Format(client.TimeLayout) }
		backups, logs := []backupJSON{}, []logJSON{}
		fmt.Fprintf(table, "Cluster %d\n\nBACKUP\tTIME\tSTATE\tROWS\tSTORED\tRESTORES UP TO", contents.Cluster)
		for _, b := range contents.Backups {
			shown := describeBackup(b)
			if fmt.Fprintf(table, "\n%s\t%s\t%s\t", b.TS, shown.Time, shown.State); b.Manifest == nil {
				fmt.Fprint(table, "-\t-\t-")
			} else {
				shown.Until = contents.Reach(b.TS)
				fmt.Fprintf(table, "%s\t%s\t%s", humanize.Comma(int64(shown.Count)), humanize.Bytes(shown.StoredBytes), clock(shown.Until))
			}
			backups = append(backups, shown)
		}
		for i, l := range contents.Logs {
			if i == 0 {
				fmt.Fprint(table, "\n\nLOG\tPARTITIONS\tSTATE\tFROM\tUNTIL")
			}
			shown := logJSON{Name: l.Name, Partitions: l.Partitions, State: "whole"}
			if _, absent := l.Absent(); len(l.Damage) > 0 {
				shown.State = "damaged"
			} else if absent {
				shown.State = "partial"
			}
			shown.From, shown.Until = l.Extent()
			fmt.Fprintf(table, "\n%s\t%d\t%s\t%s\t%s", l.Name, l.Partitions, shown.State, clock(shown.From), clock(shown.Until))
			logs = append(logs, shown)
		}
		notes, err := location.Standbys(cmd.Context())
		standbys := []standbyJSON{}
		for i, note := range notes {
			if i == 0 {
				fmt.Fprint(table, "\n\nSTANDBY\tREACHED")
			}
			reached := "still loads its backup"
			if standbys = append(standbys, standbyJSON{note.Cluster, client.Timestamp(note.Reached)}); note.Reached != 0 {
				reached = clock(client.Timestamp(note.Reached))
			}
			fmt.Fprintf(table, "\n%d\t%s", note.Cluster, reached)
		}
		err = errors.Join(err, table.Flush())
		return map[string]any{"cluster_id": fmt.Sprint(contents.Cluster), "backups": backups, "logs": logs, "standbys": standbys}, text.String(), err
	})
}

func newBackupCheck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Read every file of a location, and name those that are missing, damaged or foreign",
		Long: `Read every file of the complete backups, the logs and a switchover, and compare its checksum,
count and digest with what was recorded. Exit with 1 if a restore would fail,
or if the log has stopped before the latest backup.`,
		Example: "  rangefeed backup check --from s3://vault/rangefeed",
	}
	return locationVerb(cmd, func(location *archive.Archive) (any, string, error) {
		files, found, err := location.Check(cmd.Context(), &backup.Meter{Log: slog.Default()})
		if err != nil {
			return nil, "", err
		}
		problems, text := []string{}, fmt.Sprintf("Checked %d data files, and found no problem.", files)
		for _, problem := range found {
			problems = append(problems, problem.Error())
		}
		if len(problems) > 0 {
			text, err = strings.Join(problems, "\n"), fmt.Errorf("%w (problem 1 of %d)", found[0], len(found))
		}
		return map[string]any{"files": files, "problems": problems}, text, err
	})
}

func newBackupPrune() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prune",
		Short: "Remove old backups, and the part of the log that only they need",
		Long: `Remove whatever lies before the oldest backup that is to be kept. That backup is
first read in full, and nothing is removed if it is damaged. The latest complete
backup always stays. A backup and a log may be running meanwhile.

A TIMESTAMP is decimal, an RFC 3339 time, or a time ago such as -168h.`,
		Example: `  rangefeed backup prune --from /mnt/backups --keep 7
  rangefeed backup prune --from s3://vault/rangefeed --keep-since -168h --dry-run`,
	}
	var since *client.Timestamp
	count := cmd.Flags().Int("keep", 0, "keep the latest `N` complete backups")
	cmd.Flags().Var(optionalTimestamp{&since}, "keep-since", "keep all that a restore to this time, or to a later one, needs")
	dryRun := cmd.Flags().Bool("dry-run", false, "only say what would be removed")
	return locationVerb(cmd, func(location *archive.Archive) (any, string, error) {
		if *count < 1 && (since == nil || cmd.Flags().Changed("keep")) {
			return nil, "", usageErrorf("give --keep with 1 or more, or --keep-since")
		}
		p, err := location.PlanPruning(cmd.Context(), archive.Retention{Backups: *count, Since: *cmp.Or(since, new(timestamp.Max))})
		verb := "Would remove"
		if err == nil && !*dryRun {
			verb, err = "Removed", location.Prune(cmd.Context(), p, &backup.Meter{Log: slog.Default()})
		}
		if err != nil {
			return nil, "", err
		}
		backups := []client.Timestamp{}
		for _, b := range p.Backups {
			backups = append(backups, b.TS)
		}
		heldBy, held := []standbyJSON{}, ""
		for _, s := range p.HeldBy {
			heldBy = append(heldBy, standbyJSON{s.Cluster, client.Timestamp(s.Reached)})
			held += fmt.Sprintf("\nStandby %d still needs what follows %s, so that stays too. If it is gone for good, run `rangefeed backup forget-standby %[1]d`.",
				s.Cluster, archive.Moment(client.Timestamp(max(s.Backup, s.Proven))))
		}
		return map[string]any{"held_by": heldBy, "backups": backups, "segments": p.Segments, "oldest_kept": p.Oldest.TS, "dry_run": *dryRun},
			fmt.Sprintf("%s %s and %s of the log. The oldest backup that stays is at %s.",
				verb, english.Plural(len(backups), "backup", ""), english.Plural(p.Segments, "segment", ""), archive.Moment(p.Oldest.TS)) + held, nil
	})
}

func newBackupForgetStandby() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "forget-standby CLUSTER-ID",
		Short:   "Let pruning remove what a standby that is gone for good has yet to load",
		Example: "  rangefeed backup forget-standby 7301984455120396801 --from /mnt/backups",
		Args:    cobra.ExactArgs(1),
	}
	return locationVerb(cmd, func(location *archive.Archive) (any, string, error) {
		id, err := strconv.ParseUint(cmd.Flags().Arg(0), 10, 64)
		if err != nil {
			return nil, "", usageErrorf("give the standby's cluster id, as `rangefeed backup list` shows it")
		} else if err := location.ForgetStandby(cmd.Context(), id); err != nil {
			return nil, "", err
		}
		return map[string]string{"cluster_id": fmt.Sprint(id)}, fmt.Sprintf("Pruning no longer keeps anything for standby %d.", id), nil
	})
}
