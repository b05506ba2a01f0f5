package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
	"github.com/rangefeed/rangefeed/internal/sink/postgres"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func init() {
	registerUnder("sink", newSinkPostgres)
	registerUnder("sink", newSinkOpenSearch)
	registerUnder("sink", newSinkParquet)
}

func newSinkPostgres() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "postgres",
		Short: "Keep PostgreSQL tables equal to the store, and close audited periods",
		Long: `Apply whole transactions to one or more tables, exactly once. A period gets a
row in TABLE_closed_periods (with --tables, NAME_closed_periods) once every
partition has passed its end, and its changes match the stores' own audit.`,
		Example: `  rangefeed sink postgres --name billing --url postgres://localhost/billing \
      --tables tables.yaml --history
  rangefeed sink postgres --name loads --url postgres://localhost/billing \
      --table loads --prefix load/`,
	}
	var cfg postgres.Config
	f := cmd.Flags()
	f.StringVar(&cfg.URL, "url", "", "the database's `URL`; PGPASSWORD and the like work too (required)")
	f.StringVar(&cfg.Table, "table", "", "`NAME` or SCHEMA.NAME of the table, created if missing (required without --tables)")
	f.StringVar(&cfg.ValueType, "value-type", "any", "`TYPE` of the value column: jsonb, text, bytea, or any, which is json where it can be")
	f.BoolVar(&cfg.History, "history", false, "also keep every change, with its previous value, in TABLE_changes")
	f.DurationVar(&cfg.Period, "period", time.Hour, "the length of closed periods, or 0 for none")
	require(cmd, "url")
	sinkVerb(cmd, 100*time.Millisecond, func(file *tables.Set) (sink.Destination, error) {
		if file == nil && cfg.Table == "" {
			return nil, errors.New("give --table, or --tables")
		}
		if file != nil {
			cfg.Tables, cfg.Table = file, strings.ToLower(strings.ReplaceAll(f.Lookup("name").Value.String(), "-", "_"))
		}
		return postgres.New(cfg)
	})
	cmd.MarkFlagsMutuallyExclusive("table", "tables")
	cmd.MarkFlagsMutuallyExclusive("value-type", "tables")
	return cmd
}

func newSinkOpenSearch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "opensearch",
		Short: "Keep an OpenSearch index equal to the store",
		Long: `Write each key as a document as soon as it is committed. A replay never moves
a document back, and never revives a deleted one.`,
		Example: `  rangefeed sink opensearch --name search --url http://localhost:9200 \
      --index loads --prefix load/ --dead-letter refused.ndjson
  rangefeed sink opensearch --name search --url http://localhost:9200 --tables tables.yaml`,
	}
	var cfg opensearch.Config
	f := cmd.Flags()
	f.StringVar(&cfg.URL, "url", "", "the cluster's `URL`, with user and password if it needs them (required)")
	f.StringVar(&cfg.Index, "index", "", "`NAME` to search: an alias of NAME-storage, created if missing (required without --tables)")
	f.BoolVar(&cfg.Text, "text", false, "index values as strings, rather than as JSON")
	ca := f.String("tls-ca", "", "PEM `FILE` of the authorities to trust, in place of the system's")
	require(cmd, "url")
	sinkVerb(cmd, time.Second, func(file *tables.Set) (_ sink.Destination, err error) {
		if file == nil && cfg.Index == "" {
			return nil, errors.New("give --index, or --tables")
		}
		if strings.HasPrefix(cfg.URL, "http://") {
			if err := refuseUnused(cmd, "with an http:// --url, which is not encrypted", "tls-ca"); err != nil {
				return nil, err
			}
		}
		if cfg.TLS, err = trusting(*ca); err != nil {
			return nil, err
		}
		cfg.Tables = file
		return opensearch.New(cfg)
	})
	cmd.MarkFlagsMutuallyExclusive("index", "tables")
	cmd.MarkFlagsMutuallyExclusive("text", "tables")
	return cmd
}

func newSinkParquet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "parquet",
		Short: "Load typed Parquet files by table and hour, in a directory or on S3",
		Long: `Write every change to Parquet files, exactly once. A file counts only once a
manifest lists it. For S3, credentials come from where the AWS tools find them.`,
		Example: `  rangefeed sink parquet --name warehouse --to ./warehouse --tables tables.yaml
  rangefeed sink parquet --name warehouse --to s3://lake/rangefeed --interval 5m`,
	}
	var cfg parquet.Config
	cmd.Flags().StringVar(&cfg.Location, "to", "", "a `DIR`, or s3://BUCKET/PREFIX (required)")
	cmd.Flags().StringVar(&cfg.S3Endpoint, "s3-endpoint", "", "`URL` of an S3 service other than Amazon's")
	require(cmd, "to")
	return sinkVerb(cmd, time.Minute, func(set *tables.Set) (sink.Destination, error) {
		if !strings.HasPrefix(cfg.Location, "s3://") {
			if err := refuseUnused(cmd, "unless --to begins with s3://", "s3-endpoint"); err != nil {
				return nil, err
			}
		}
		cfg.Tables = set
		return parquet.New(cfg)
	})
}
