package iceberg

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/rangefeed/rangefeed/internal/objects"
	"github.com/rangefeed/rangefeed/internal/sink"
)

// These lie in a table's location.
const dataDirectory, metadataDirectory = "data/", "metadata/"

// vendedKeysLife is how long keys from the catalog are used. The shortest that Amazon issues last 15 minutes.
const vendedKeysLife = 2 * time.Minute

// A storage has the files of one table.
type storage struct {
	objects.Store
	table    string
	location string // Ends in a slash.
	uuid     string
	declared schema           // The catalog's, of the columns that this connection writes.
	checked  bool             // Whether this connection has found all files of a snapshot.
	lengths  map[string]int64 // Those of the manifests that it found then. Moving a table changes them.
	foreign  map[string]bool  // The metadata files that sweeps have found to be another table's.
}

// storageOf opens a table's location, with the keys that the catalog hands out, or else with this machine's.
func (c *catalog) storageOf(name string, t *loaded) (_ *storage, err error) {
	s := &storage{table: name, uuid: t.Metadata.UUID, foreign: map[string]bool{}, location: strings.TrimRight(t.Metadata.Location, "/") + "/"}
	switch scheme, rest, _ := strings.Cut(s.location, ":"); {
	case scheme == "s3" || scheme == "s3a":
		settings, keys := c.settingsOf(t), c.keys
		if settings["s3.access-key-id"] != "" {
			keys = credentials.New(&vendedKeys{catalog: c, table: name})
		}
		region := cmp.Or(settings["s3.region"], settings["client.region"])
		s.Store, err = objects.OpenBucket(strings.TrimPrefix(rest, "//"), c.s3Endpoint(t), region, keys)
	case scheme == "file" || strings.HasPrefix(s.location, "/") && len(s.location) > 1:
		s.Store = objects.Directory(strings.TrimPrefix(s.location, "file:"))
	default:
		err = fmt.Errorf("the catalog keeps the table %s at %q, and this sink can write only to s3:// and file:// locations", name, t.Metadata.Location)
	}
	if err != nil {
		return nil, sink.Fatal(err)
	}
	return s, nil
}

// s3Endpoint is empty for Amazon's.
func (c *catalog) s3Endpoint(t *loaded) string {
	return cmp.Or(c.cfg.S3Endpoint, c.settingsOf(t)["s3.endpoint"])
}

// pathOf returns a file's path in the table, if it lies there. Hadoop's library spells file:/// as file:/.
func (s *storage) pathOf(location string) (_ string, inside bool) {
	return strings.CutPrefix(path.Clean(location), path.Clean(s.location)+"/")
}

// settingsOf merges what the catalog says about reaching a table's files.
func (c *catalog) settingsOf(t *loaded) map[string]string {
	settings, longest := maps.Clone(c.properties), -1
	maps.Copy(settings, t.Config)
	for _, scoped := range t.Credentials {
		if strings.HasPrefix(t.Metadata.Location+"/", scoped.Prefix) && len(scoped.Prefix) > longest {
			maps.Copy(settings, scoped.Config)
			longest = len(scoped.Prefix)
		}
	}
	return settings
}

// vendedKeys renews a table's keys by loading the table.
type vendedKeys struct {
	credentials.Expiry
	catalog *catalog
	table   string
}

func (v *vendedKeys) Retrieve() (credentials.Value, error) { return v.RetrieveWithCredContext(nil) }

func (v *vendedKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	t, err := v.catalog.mustLoad(context.Background(), v.table)
	if err != nil {
		return credentials.Value{}, err
	}
	v.SetExpiration(time.Now().Add(vendedKeysLife), 0)
	settings := v.catalog.settingsOf(t)
	return credentials.Value{
		AccessKeyID: settings["s3.access-key-id"], SecretAccessKey: settings["s3.secret-access-key"],
		SessionToken: settings["s3.session-token"], SignerType: credentials.SignatureV4,
	}, nil
}

// gone is not fatal by itself, since a proxy may answer with 404 while the catalog restarts.
func (c *catalog) gone(table string) error {
	return fmt.Errorf("the table %s.%s is no longer in the catalog; put it back, or load a new namespace under a new --name", c.cfg.Namespace, table)
}
