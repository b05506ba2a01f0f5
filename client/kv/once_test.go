package kv

import "testing"

// Otherwise a batch would take quadratic time.
func TestOnceDoesNotSortTheWritesOfEarlierRequests(t *testing.T) {
	txn := &Txn{claimed: map[string]string{"id": noContent}}
	if err := txn.Lock([]byte("id")); err != nil {
		t.Fatal(err)
	}
	var content string
	if allocations := testing.AllocsPerRun(1_000_000, func() { content = txn.writesAsRequest() }); allocations != 0 || content != noContent {
		t.Errorf("it has made %v allocations, and gives %q", allocations, content)
	}
}
