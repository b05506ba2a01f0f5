package opensearch

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/rangefeed/rangefeed/internal/sink"
)

const partialResults = "search.default_allow_partial_results"

// forbidPartialResults has a search fail if it fails in any index, unless the cluster's operator has chosen either way.
// Otherwise a search of several would leave out each one that lacks a field which it names, and succeed. No setting of an index prevents that.
func (d *Destination) forbidPartialResults(ctx context.Context) error {
	var chosen struct{ Persistent, Transient object }
	err := d.call(ctx, http.MethodGet, "/_cluster/settings?flat_settings=true", nil, &chosen)
	if err == nil && chosen.Persistent[partialResults] == nil && chosen.Transient[partialResults] == nil {
		if err = d.call(ctx, http.MethodPut, "/_cluster/settings", []byte(`{"persistent":{"`+partialResults+`":false}}`), nil); err == nil {
			slog.Info("changed a setting of OpenSearch, so that a search fails if any shard does", partialResults, false)
		}
	}
	switch status(err) {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusMethodNotAllowed:
	case http.StatusForbidden:
		if isBlock([]byte(err.Error())) {
			return err
		}
	case http.StatusNotFound:
		if d.opened.Load() {
			return err
		}
	default:
		return err
	}
	return sink.Fatal(fmt.Errorf("turn off %s, with which a search of several indexes can leave one out: %w; "+
		"let the sink read and change the cluster's settings, or give it --keep-cluster-settings and turn partial results off yourself, in the cluster or in each search", partialResults, err))
}
