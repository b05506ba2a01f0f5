package sink

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/rangefeed/rangefeed/client"
)

func TestATableWithoutHistoryAtTheCheckpointIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others = "a: {prefix: a, value: any}, b: {prefix: b, value: any}"
		f, m, cfg := &scriptedFeed{}, &memory{fails: never, tables: parse(t, others)}, testConfig()
		cfg.Snapshot = false
		expectSuccess(t, f.run(t.Context(), m, cfg))
		m.tables = parse(t, others+", rows: {prefix: row/, value: any}")
		cfg.Tables = m.tables
		err := run(t.Context(), f, func(ctx context.Context, o client.Options) (reader, error) {
			if slices.ContainsFunc(o.Keys.Prefixes, func(p []byte) bool { return string(p) == "row/" }) {
				return nil, &client.ResumeTooOldError{Horizon: last + 1}
			}
			return f.read(ctx, o)
		}, m, cfg)
		if !strings.Contains(fmt.Sprint(err), "earlier tables file") {
			t.Errorf("it ended with %v", err)
		}
		m.tables, cfg.Tables = parse(t, others), nil
		expectSuccess(t, f.run(t.Context(), m, cfg))
	})
}
