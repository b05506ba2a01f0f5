package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rangefeed/rangefeed/internal/certs"
	"github.com/rangefeed/rangefeed/internal/redial"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/iceberg"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func init() { registerUnder("sink", newSinkIceberg) }

func newSinkIceberg() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "iceberg",
		Short: "Keep Iceberg tables equal to the store, through a REST catalog",
		Long: `Apply whole transactions to Iceberg tables, with one row for each key. Each
snapshot names its checkpoint. The sink creates the tables, compacts them, and
removes old snapshots and files. Keys for S3 come from the catalog, or else
from where the AWS tools find them.`,
		Example: `  rangefeed sink iceberg --name lake --catalog http://localhost:8181 \
      --namespace freight --tables tables.yaml`,
	}
	var cfg iceberg.Config
	f := cmd.Flags()
	f.StringVar(&cfg.Catalog, "catalog", "", "the REST catalog's `URL` (required)")
	f.StringVar(&cfg.Namespace, "namespace", "", "the `NAME` of the namespace for the tables, which is created if need be (required)")
	f.StringVar(&cfg.Warehouse, "warehouse", "", "the warehouse's `NAME` or location, if the catalog has several")
	f.StringVar(&cfg.Location, "location", "", "the s3:// or file:// `URL` under which new tables go, for a catalog that does not choose, such as AWS Glue")
	f.StringVar(&cfg.Prefix, "catalog-prefix", "", "the `PREFIX` of the catalog's paths, if it does not give one; for SeaweedFS, the table bucket")
	f.StringVar(&cfg.Token, "catalog-token", "", "a bearer `TOKEN`; prefer RANGEFEED_CATALOG_TOKEN")
	f.StringVar(&cfg.Credential, "catalog-credential", "", "`ID:SECRET` of an OAuth 2 client; prefer RANGEFEED_CATALOG_CREDENTIAL")
	f.StringVar(&cfg.TokenURL, "catalog-token-url", "", "the `URL` at which that client gets tokens (default: the catalog's own)")
	f.StringVar(&cfg.Scope, "catalog-scope", "catalog", "the `SCOPE` of those tokens")
	f.StringVar(&cfg.SigV4, "catalog-sigv4", "", "sign the catalog's requests with AWS keys, for this `SERVICE`, such as glue")
	ca := f.String("tls-ca", "", "PEM `FILE` of the authorities to trust for the catalog, in place of the system's")
	f.StringVar(&cfg.S3Endpoint, "s3-endpoint", "", "`URL` of the S3 service (default: the one that the catalog names, or Amazon's)")
	f.BoolVar(&cfg.PlainCreation, "plain-creation", false, "for a catalog without staged creation, where a new table answers as empty until the first commit")
	f.BoolVar(&cfg.NoTags, "no-tags", false, "promise that nobody tags or branches the tables, so that a SeaweedFS that can lose a tag will do")
	f.StringVar(&cfg.Deletes, "deletes", "", "the `KIND` of deletes: equality, or none, with which any engine can read the tables but each commit rewrites those that have changed (default: as last given, or equality)")
	f.DurationVar(&cfg.Retain, "retain", iceberg.DefaultRetain, "how long to keep a replaced snapshot and its files; no query may take longer")
	f.IntVar(&cfg.MaxSnapshots, "max-snapshots", iceberg.DefaultMaxSnapshots, "the most snapshots that a table lists, apart from tagged ones")
	cmd.MarkFlagsMutuallyExclusive("catalog-token", "catalog-credential", "catalog-sigv4")
	require(cmd, "catalog", "namespace")
	return sinkVerb(cmd, "table", time.Minute, func(_ string, set *tables.Set) (sink.Destination, error) {
		if cfg.Deletes != "" && cfg.Deletes != iceberg.EqualityDeletes && cfg.Deletes != iceberg.NoDeletes {
			return nil, fmt.Errorf("--deletes is %q, and must be equality or none", cfg.Deletes)
		}
		if cfg.Credential == "" {
			if err := refuseUnused(cmd, "without --catalog-credential", "catalog-token-url", "catalog-scope"); err != nil {
				return nil, err
			}
		}
		if strings.HasPrefix(cfg.Catalog, "http://") && !strings.HasPrefix(cfg.TokenURL, "https://") {
			if err := refuseUnused(cmd, "with an http:// --catalog, which is not encrypted", "tls-ca"); err != nil {
				return nil, err
			}
		}
		trust := certs.Outside{CA: *ca}
		if err := trust.Check(); err != nil {
			return nil, err
		}
		cfg.Tables, cfg.Transport = set, trust.Transport(redial.Transport())
		return iceberg.New(cfg)
	})
}
