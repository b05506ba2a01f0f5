package sink

import (
	"errors"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
	"github.com/rangefeed/rangefeed/internal/timeline"
)

func TestASealedHistoryOpensOnlyWithItsSecretAndAPlainOneWithAny(t *testing.T) {
	plain := timeline.Position{
		Cluster: 1, Timeline: 2, TS: 30, Keys: "k",
		Older: timeline.Window{From: 10, Sum: client.Sum{Count: 2, Digest: 77}}, Newer: timeline.Window{From: 20, Sum: client.Sum{Count: 1, Digest: 5}},
	}.String()
	sealed := sealHistory("secret", plain)
	for _, history := range []string{plain, sealed} {
		if got, err := openHistory("secret", history); got != plain || err != nil || timelineOf(history) != "1.2" {
			t.Errorf("%s opens as %s in the timeline %q, with the error %v", history, got, timelineOf(history), err)
		}
	}
	for _, other := range []tables.Secret{"", "other"} {
		if _, err := openHistory(other, sealed); !errors.Is(err, tables.ErrOtherSecret) || !isFatal(err) {
			t.Errorf("with the secret %q, the error is %v", other, err)
		}
	}
}
