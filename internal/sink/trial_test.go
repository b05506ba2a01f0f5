package sink

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

// An occupiedFeed says that another copy is alive.
type occupiedFeed struct{ *scriptedFeed }

func (f occupiedFeed) ReportSink(ctx context.Context, r client.SinkReport) error {
	if r.StandsBy {
		return &client.RefusedError{Code: client.SinkAlive}
	}
	return f.scriptedFeed.ReportSink(ctx, r)
}

func TestACopyWhoseColumnDoesNotFitLeavesTheStatusToTheLivingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, living, refused := &memory{fails: never}, &scriptedFeed{}, &scriptedFeed{}
		declare := func(columns string) {
			var err error
			if m.tables, err = tables.Parse([]byte(`tables: {test: {prefix: "", value: any, columns: {` + columns + `}}}`)); err != nil {
				t.Fatal(err)
			}
		}
		declare("")
		life, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		_ = living.run(life, m, testConfig())

		declare("n: bigint not null")
		if err := run(t.Context(), occupiedFeed{refused}, refused.read, m, testConfig()); !errors.As(err, new(*RefusedError)) {
			t.Fatalf("the second copy ended with %v", err)
		}
		if len(refused.reports) > 0 {
			t.Errorf("it has reported %s", refused.states())
		}
	})
}
