package gateway

import (
	"errors"
	"net/http"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/rangefeed/rangefeed/client/kv"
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

func TestARequestThatMayHaveCommittedIsNeverAnsweredAsARefusal(t *testing.T) {
	for _, request := range []txn{{}, {marker: []byte("id")}} {
		if got, _ := errors.AsType[*httpapi.Error](request.failure(&kv.UnknownError{})); got.Status != http.StatusGatewayTimeout || got.Code != "outcome_unknown" {
			t.Errorf("with the id %q, the answer is %d %s", request.marker, got.Status, got.Code)
		}
	}
}
