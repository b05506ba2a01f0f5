package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/certs"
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
row in NAME_closed_periods, where NAME is the sink's, once every
partition has passed its end, and its changes match the stores' own audit.`,
		Example: `  rangefeed sink postgres --name billing --url postgres://localhost/billing \
      --tables tables.yaml --history
  rangefeed sink postgres --url postgres://localhost/billing --table loads --prefix load/`,
	}
	var cfg postgres.Config
	f := cmd.Flags()
	f.StringVar(&cfg.URL, "url", "", "the database's `URL`; PGPASSWORD and the like work too (required)")
	f.BoolVar(&cfg.History, "history", false, "also keep every change, with its previous value, in TABLE_changes")
	f.DurationVar(&cfg.Period, "period", time.Hour, "the length of closed periods, or 0 for none")
	require(cmd, "url")
	return sinkVerb(cmd, "table", 10*time.Millisecond, func(name string, set *tables.Set) (sink.Destination, error) {
		if !cfg.History {
			if err := refuseUnused(cmd, "without --history, since a correction then settles a letter by itself", "discard", "discard-until", "forget-discards", "discards-repeated", "discard-row"); err != nil {
				return nil, err
			}
		}
		cfg.Name, cfg.Tables = name, set
		return postgres.New(cfg)
	})
}

func newSinkOpenSearch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "opensearch",
		Short: "Keep an OpenSearch index equal to the store",
		Long: `Write each key as a document as soon as it is committed. A replay never moves
a document back, and never revives a deleted one.`,
		Example: `  rangefeed sink opensearch --name search --url http://localhost:9200 \
      --index loads --prefix load/ --dead-letter
  rangefeed sink opensearch --name search --url http://localhost:9200 --tables tables.yaml`,
	}
	var cfg opensearch.Config
	f := cmd.Flags()
	f.StringVar(&cfg.URL, "url", "", "the cluster's `URL`, with user and password if it needs them (required)")
	f.BoolVar(&cfg.KeepClusterSettings, "keep-cluster-settings", false, "do not turn off OpenSearch's partial results, with which a search of several indexes can leave one out")
	f.BoolVar(&cfg.ColumnsInPlace, "columns-in-place", false, "add or drop columns in an index that is being searched, although only some hits have them until that is done")
	f.StringArrayVar(&cfg.Replace, "replace", nil, "take over the aliases of the index `OLD` once this one has caught up with it; with several tables, repeat it with TABLE=OLD for each")
	ca := f.String("tls-ca", "", "PEM `FILE` of the authorities to trust, in place of the system's")
	require(cmd, "url")
	return sinkVerb(cmd, "index", time.Second, func(_ string, set *tables.Set) (_ sink.Destination, err error) {
		if strings.HasPrefix(cfg.URL, "http://") {
			if err := refuseUnused(cmd, "with an http:// --url, which is not encrypted", "tls-ca"); err != nil {
				return nil, err
			}
		}
		trust := certs.Outside{CA: *ca}
		if err := trust.Check(); err != nil {
			return nil, err
		}
		cfg.Tables, cfg.Secure = set, trust.Transport
		return opensearch.New(cfg)
	})
}

func newSinkParquet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "parquet",
		Short: "Load typed Parquet files by table and hour, in a directory or on S3",
		Long: `Write every change to Parquet files, exactly once. A file appears under tables/
only once it is committed, and a manifest under manifests/ only after its files.
For S3, credentials come from where the AWS tools find them.`,
		Example: `  rangefeed sink parquet --name warehouse --to ./warehouse --tables tables.yaml
  rangefeed sink parquet --name warehouse --to s3://lake/rangefeed --interval 5m`,
	}
	var cfg parquet.Config
	cmd.Flags().StringVar(&cfg.Location, "to", "", "a `DIR`, or s3://BUCKET/PREFIX (required)")
	cmd.Flags().StringVar(&cfg.S3Endpoint, "s3-endpoint", "", "`URL` of an S3 service other than Amazon's")
	require(cmd, "to")
	return sinkVerb(cmd, "table", time.Minute, func(_ string, set *tables.Set) (sink.Destination, error) {
		if !strings.HasPrefix(cfg.Location, "s3://") {
			if err := refuseUnused(cmd, "unless --to begins with s3://", "s3-endpoint"); err != nil {
				return nil, err
			}
		}
		cfg.Tables = set
		return parquet.New(cfg)
	})
}
