package clients

import (
	"testing"

	"github.com/rangefeed/rangefeed/internal/store/txn"
)

func TestAStoreMayHaveForgottenOnlyWhatTheHorizonMayHavePassed(t *testing.T) {
	w, refusal := &Workload{began: 100}, txn.Abort("%v", txn.ErrForgotten)
	if !w.forgotten(refusal, 100) {
		t.Error("a transaction whose start the horizon has passed can never be settled")
	}
	if w.forgotten(refusal, 101) || w.forgotten(txn.Abort("some other trouble"), 100) || w.forgotten(nil, 100) {
		t.Error("an answer that says nothing of a commit is taken for an abort")
	}
}
