package hostile

import (
	"strings"
	"testing"
)

func TestAnOperatorMayLowerTheLimitsOnLocks(t *testing.T) {
	const largestValue = 4 << 20
	tg := startTargetWith(t, "--max-txn-keys", "8192", "--max-txn-size", "8MiB")
	tg.put("a", make([]byte, largestValue))
	txn := tg.begin("b/1")
	if refusal := txn.prewrite(txn.prewriteOf(make([]byte, largestValue), "b/1", "b/2")); !strings.Contains(refusal.GetAbort(), "--max-txn-size") {
		t.Errorf("a transaction beyond the limit got %v", refusal)
	}
}
