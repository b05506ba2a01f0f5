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

func TestANewTableIsHeldForEveryPartitionBeforeItIsStored(t *testing.T) {
	const others = "a: {prefix: a, value: any}"
	earlier := Progress{Version: ProgressVersion, Schema: (&memory{tables: parse(t, others)}).Needs().Schema, Since: map[string]client.Timestamp{"a": 0}, Checkpoint: last}
	behind, cfg := earlier, testConfig()
	behind.Checkpoint, cfg.Tables, cfg.Keys.Partition.Of = first, parse(t, others+", rows: {prefix: row/, value: any}"), 2
	for _, horizon := range []client.Timestamp{first, last} {
		var held []string
		ld := &loads{job: newJob(cfg, (&memory{tables: cfg.Tables}).Needs()), source: &source{read: func(ctx context.Context, o client.Options) (reader, error) {
			isNew := slices.ContainsFunc(o.Keys.Prefixes, func(p []byte) bool { return string(p) == "row/" })
			if isNew {
				held = append(held, o.Consumer)
			}
			if isNew && *o.From < horizon {
				return nil, &client.ResumeTooOldError{Horizon: horizon}
			}
			return new(scriptedFeed).read(ctx, o)
		}}}
		if err := ld.holdAddedTables(t.Context(), earlier, map[uint32]Progress{1: behind}); !slices.Equal(held, []string{cfg.Name + ".0", cfg.Name + ".1"}) || (err == nil) != (horizon == first) {
			t.Errorf("with the horizon at %s, the table is held for %v: %v", horizon, held, err)
		}
	}
}
