package sink

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

func TestALoadBesideAFilterStoresNoKeyAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, err := tables.Parse([]byte(`tables: {all: {prefix: "", where: value.consent, optional: [value.consent]}}`))
		if err != nil {
			t.Fatal(err)
		}
		set.Secret = "0123456789abcdef"
		f, m := &scriptedFeed{}, &memory{fails: never, tables: set}
		life, kill := context.WithTimeout(t.Context(), 3500*time.Millisecond)
		defer kill()
		_ = f.run(life, m, testConfig())
		p := m.progress
		opened, err := p.WithLoadOpened(set)
		if at := p.LoadPlace; err != nil || at == nil || strings.Contains(string(at.After)+string(p.LoadedThrough), "row/") || at.Resume == opened.LoadPlace.Resume {
			t.Fatalf("it stored %+v and %q: %v", at, p.LoadedThrough, err)
		}
		if _, err := p.WithLoadOpened(&tables.Set{Secret: "another"}); err == nil {
			t.Error("another secret opens the place")
		}
		if err := f.run(t.Context(), m, testConfig()); err != nil || !slices.Equal(m.log, wholeScript()) || len(m.progress.Requires) > 0 {
			t.Fatalf("it stored %v, and requires %v: %v", m.log, m.progress.Requires, err)
		}
	})
}
