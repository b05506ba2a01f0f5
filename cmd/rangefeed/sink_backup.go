package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink"
	sinkbackup "github.com/rangefeed/rangefeed/internal/sink/backup"
)

func init() { registerUnder("sink", newSinkBackup) }

func newSinkBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Keep the log of changes that brings a backup up to date",
		Long: `Write every change to a backup location, so that "rangefeed restore" can reach any
time from a backup to the end of the log. A new log begins at the location's latest
backup. The sink never takes a snapshot and never skips a change: if it cannot go
on from where it stopped, it exits.`,
		Example: `  rangefeed sink backup --name log --to /mnt/backups
  rangefeed sink backup --name log --to s3://vault/rangefeed --partition 0/8`,
	}
	cfg := sink.Config{Kind: cmd.Name()}
	f := cmd.Flags()
	open, run := locationFlags(cmd, "to"), sinkRunFlags(cmd, &cfg, 5*time.Second)
	f.StringVar(&cfg.Name, "name", "", "the log's `NAME`, in the location and as a consumer (required)")
	f.Func("partition", "write only partition `I/N` of the keys; all N must run", func(text string) (err error) {
		cfg.Keys.Partition, err = client.ParsePartition(text)
		return err
	})
	f.Var(earlyTime(&cfg.From), "from", "where a new log starts (default: at the latest backup)")
	require(cmd, "name")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		to, err := open()
		if err != nil {
			return err
		}
		if err := cfg.Check(); err != nil {
			return exitError{err, exitUsage}
		}
		return run(nil, func(feed *client.Client) error { // A log accepts no loss, which a restore from it would hide.
			return feedExit(cmd.Context(), cfg.Until, sinkbackup.Run(cmd.Context(), feed, to, cfg))
		})
	}
	return cmd
}
