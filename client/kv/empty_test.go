package kv_test

import (
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/config"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
)

func (s site) expectNoEmptyValueMissed(t *testing.T, stock *txnkv.Client) {
	db, _ := s.connect(t, kv.Sequenced, nil)
	ts, err := db.Write(t.Context(), puts("", "empty")...)
	succeed(t, err)
	key, snapshot := []byte("empty"), stock.GetSnapshot(uint64(ts))
	_, getErr := snapshot.Get(t.Context(), key)
	_, batchErr := snapshot.BatchGet(t.Context(), [][]byte{key, []byte("z")})
	for _, err := range []error{getErr, batchErr} {
		if err == nil || !strings.Contains(err.Error(), "read it with Iter, or with a kv.DB") {
			t.Errorf("an empty value was called missing: %v", err)
		}
	}
	if _, err := snapshot.Get(t.Context(), []byte("absent")); !tikverr.IsErrNotFound(err) {
		t.Errorf("a missing key gave %v", err)
	}
	if it, err := snapshot.Iter(key, nil); err != nil || string(it.Key()) != "empty" {
		t.Errorf("Iter has not found it: %v", err)
	}
	expectValues(t, db, map[string]string{"empty": ""}, "absent")
}

func TestAGetThroughOpenNeverCallsAnEmptyValueMissing(t *testing.T) {
	s := startSite(t, cluster.Config{})
	s.expectNoEmptyValueMissed(t, s.db)
}

func TestAStockGetNeverCallsAnEmptyValueMissing(t *testing.T) {
	s := startSite(t, cluster.Config{})
	stock, err := txnkv.NewClient(s.ControlAddrs())
	succeed(t, err)
	defer stock.Close()
	s.expectNoEmptyValueMissed(t, stock)
}

func TestAnAsynchronousBatchGetFindsEmptyValues(t *testing.T) {
	db, _ := startSite(t, cluster.Config{}).connect(t, kv.Sequenced, nil)
	defer config.UpdateGlobal(func(c *config.Config) { c.EnableAsyncBatchGet = true })()
	_, err := db.Write(t.Context(), puts("", "a", "z")...)
	succeed(t, err)
	if got, err := db.BatchGet(t.Context(), []byte("a"), []byte("absent"), []byte("z")); err != nil || len(got) != 2 {
		t.Errorf("it gave %q: %v", got, err)
	}
}
