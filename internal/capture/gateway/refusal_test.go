package gateway

import (
	"errors"
	"net/http"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/rangefeed/rangefeed/internal/httpapi"
)

func TestARequestThatTheHorizonOvertakesMayBeSentAgain(t *testing.T) {
	for why, want := range map[string]int{
		"cannot read at 1, below the garbage-collection horizon 2; begin a new transaction": http.StatusServiceUnavailable,
		"the transaction is too large": http.StatusUnprocessableEntity,
	} {
		got, _ := errors.AsType[*httpapi.Error](refusal(tikverr.ExtractKeyErr(&kvrpcpb.KeyError{Abort: why})))
		if got.Status != want {
			t.Errorf("%q is answered with %d, want %d", why, got.Status, want)
		}
	}
}
