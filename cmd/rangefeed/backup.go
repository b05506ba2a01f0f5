package main

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/archive"
	"github.com/rangefeed/rangefeed/internal/backup"
)

func init() { register(newBackup) }

// minBackupRate keeps the largest value within the time that a store is given for one file.
const minBackupRate = 64 << 10

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Back up a serving cluster at one timestamp",
		Long: `Have every store write its rows, as of one timestamp, to a directory or to S3.
The cluster goes on serving. A location takes any number of backups of one cluster.

The stores use the location themselves. A directory must be one shared file system,
at the same path for this command and for every store. For S3, this command and
each store find their credentials where the AWS tools do.

If the command is interrupted, run it again to resume the same backup.
To restore to later times too, run "rangefeed sink backup" into the same location.`,
		Example: `  rangefeed backup --to /mnt/backups
  rangefeed backup --to s3://vault/rangefeed --rate 50MB`,
	}
	flags, open := newAdminFlags(cmd), locationFlags(cmd, "to")
	rate := byteSize(64 << 20)
	cmd.Flags().Var(&rate, "rate", "the most that each store reads in a second")
	fresh := cmd.Flags().Bool("fresh", false, "begin a new backup, even if an unfinished one could be resumed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		to, err := open()
		if err != nil {
			return err
		} else if rate < minBackupRate {
			return usageErrorf("--rate must be at least %s", humanize.IBytes(minBackupRate))
		}
		cluster, err := flags.connectForBackups()
		if err != nil {
			return err
		}
		defer cluster.Close()
		m, err := cluster.Take(cmd.Context(), to, backup.Options{BytesPerSecond: uint64(rate), Fresh: *fresh})
		if err != nil {
			return unlessInterrupted(cmd, err)
		}
		b := describeBackup(archive.Backup{TS: client.Timestamp(m.Origin.Ts), Manifest: m})
		return flags.print(cmd, b, "Backed up %s rows at %s: %s, stored in %s.",
			humanize.Comma(int64(b.Count)), archive.Moment(b.TS), humanize.Bytes(b.Bytes), humanize.Bytes(b.StoredBytes))
	}
	return cmd
}

func unlessInterrupted(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil {
		return fmt.Errorf("`rangefeed %s` was interrupted, and is unfinished: run the same command to resume it", cmd.Name())
	}
	return err
}

func (f adminFlags) connectForBackups() (*backup.Cluster, error) {
	return backup.Connect(f.cmd.Context(), client.AdminConfig{Control: *f.control, Certs: *f.certs}, slog.Default())
}

// locationFlags adds a flag for a backup location, and --s3-endpoint. Leaving the first out makes open fail.
func locationFlags(cmd *cobra.Command, name string) (open func() (*archive.Archive, error)) {
	url := cmd.Flags().String(name, "", "the backup location: a `DIR`, or s3://BUCKET/PREFIX")
	endpoint := cmd.Flags().String("s3-endpoint", "", "`URL` of an S3 service other than Amazon's")
	return func() (*archive.Archive, error) {
		if *url == "" {
			return nil, usageErrorf("give --%s, with a directory or s3://BUCKET/PREFIX", name)
		}
		if !strings.HasPrefix(*url, "s3://") {
			if err := refuseUnused(cmd, "unless --"+name+" begins with s3://", "s3-endpoint"); err != nil {
				return nil, err
			}
			*endpoint = ""
		}
		location, err := archive.Open(*url, *endpoint)
		if err != nil {
			return nil, exitError{err, exitUsage}
		}
		return location, nil
	}
}

// backupJSON is the stable form of a backup.
type backupJSON struct {
	TS   client.Timestamp `json:"ts"`
	Time string           `json:"time"`
	// State is complete, unfinished or damaged. Only the first has the other fields.
	State       string `json:"state"`
	Count       uint64 `json:"count"`
	Digest      string `json:"digest,omitempty"`
	Bytes       uint64 `json:"bytes"`
	StoredBytes uint64 `json:"stored_bytes"`
	Files       uint64 `json:"files"`
	// Until is how far the log goes on from the backup.
	Until client.Timestamp `json:"until,omitempty"`
}

func describeBackup(b archive.Backup) backupJSON {
	out := backupJSON{TS: b.TS, Time: b.TS.Time().Format(client.TimeLayout), State: "unfinished"}
	if m := b.Manifest; m != nil {
		out.State, out.Count, out.Digest = "complete", m.Sum.GetCount(), fmt.Sprintf("%016x", m.Sum.GetDigest())
		out.Bytes, out.StoredBytes, out.Files = m.Sum.GetRawBytes(), m.Bytes, m.Files
	} else if b.Damage != nil {
		out.State = "damaged"
	}
	return out
}
