package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/parquet"
)

const (
	// A namespace that is still half made after so many tries, a second apart, is not being made by another partition.
	maxHalfMadeTries = 10
)

// A creation asks the catalog for a table, given the body of a request to create it.
type creation func(ctx context.Context, name string, request object) error

// ensure loads a table, and first creates it and the namespace if need be.
func (c *catalog) ensure(ctx context.Context, name string, fields []parquet.Field, owner string, create creation) (*loaded, error) {
	if t, err := c.load(ctx, name); t != nil || err != nil {
		return t, err
	}
	if err := c.ensureNamespace(ctx); err != nil && !isConflict(err) {
		return nil, err
	}
	fields = slices.Clone(fields)
	for i := range fields {
		fields[i].ID = i + 1
	}
	properties := object{"format-version": "2", ownerProperty: owner}
	request := object{"name": name, "schema": schemaOf(0, fields), "properties": properties}
	if c.cfg.Location != "" { // Each namespace has a directory, so that two sinks can be given one location.
		request["location"] = strings.TrimRight(c.cfg.Location, "/") + "/" + c.cfg.Namespace + "/" + name
	}
	if err := create(ctx, name, request); err != nil && !isConflict(err) {
		return nil, err
	}
	return c.mustLoad(ctx, name) // Another partition may just have made it, whatever the answer was.
}

func (c *catalog) createEmpty(ctx context.Context, _ string, request object) error {
	err := c.call(ctx, c.tables(), request, &object{})
	if hasStatus(err, http.StatusBadRequest) && c.cfg.Location == "" {
		return fmt.Errorf("%w; if the catalog chooses no location for a table, as AWS Glue does not, give one with --location", err)
	}
	return err
}

// createLoading makes a table that no query can ever take for an empty one, unless the user has asked for a plain one.
func (c *catalog) createLoading(ctx context.Context, name string, request object) error {
	if c.cfg.PlainCreation {
		return c.createEmpty(ctx, name, request)
	}
	request["stage-create"] = true
	err := c.createStaged(ctx, name, request)
	if !isRefusal(err) && !hasStatus(err, http.StatusInternalServerError) {
		return err
	}
	if t, again := c.load(ctx, name); t != nil { // Another partition may have been quicker.
		return again
	}
	return fmt.Errorf("%w; if the catalog has no staged creation, the table would answer as empty until the sink's first commit, "+
		"so keep readers away until the sink logs that it is copying, and give it --plain-creation", err)
}

// createStaged has the catalog choose a table's metadata, and then commits that together with a snapshot whose list of manifests is never written.
func (c *catalog) createStaged(ctx context.Context, name string, request object) error {
	var staged struct {
		Metadata struct {
			metadata
			Schemas [1]json.RawMessage
		}
	}
	if err := c.call(ctx, c.tables(), request, &staged); err != nil {
		return err
	}
	m := staged.Metadata
	first := snapshot{
		ID: newSnapshotID(), Sequence: 1, TimeMs: max(time.Now().UnixMilli(), m.LastUpdatedMs+1), Schema: m.CurrentSchema,
		ManifestList: strings.TrimRight(m.Location, "/") + "/" + loadingManifest, Summary: loadingSummary(),
	}
	with := &change{requirements: []object{{"type": "assert-create"}}, updates: []any{
		object{"action": "assign-uuid", "uuid": m.UUID},
		object{"action": "upgrade-format-version", "format-version": m.Format},
		object{"action": "add-schema", "schema": m.Schemas[0], "last-column-id": m.LastColumn},
		object{"action": "set-current-schema", "schema-id": m.CurrentSchema},
		object{"action": "add-spec", "spec": object{"spec-id": 0, "fields": []any{}}},
		object{"action": "set-default-spec", "spec-id": 0},
		object{"action": "add-sort-order", "sort-order": object{"order-id": 0, "fields": []any{}}},
		object{"action": "set-default-sort-order", "sort-order-id": 0},
		object{"action": "set-location", "location": m.Location},
		object{"action": "set-properties", "updates": m.Properties},
	}}
	with.addSnapshot(first)
	with.setRef(mainBranch, ref{Snapshot: first.ID, Type: "branch"})
	_, err := c.update(ctx, name, with)
	return err
}

func (c *catalog) ensureNamespace(ctx context.Context) (err error) {
	for range maxHalfMadeTries {
		if err = c.call(ctx, c.base+"/namespaces/"+c.namespace, nil, &object{}); hasStatus(err, http.StatusNotFound) {
			err = c.call(ctx, c.base+"/namespaces", object{"namespace": strings.Split(c.cfg.Namespace, ".")}, &object{})
		}
		if !isHalfMade(err) {
			return err
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return sink.Fatal(fmt.Errorf("%w; SeaweedFS has left the namespace half made, and its catalog can neither finish nor drop it, "+
		"so run fs.rm /buckets/%s/%s in weed shell, or choose another --namespace", err, c.cfg.Prefix, c.cfg.Namespace))
}
