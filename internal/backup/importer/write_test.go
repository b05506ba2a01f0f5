package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/client/kv"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/sleep"
)

func TestAnImportThatIsResumedAndLosesAStorePutsEachRowInTheFeedOnce(t *testing.T) {
	const rows = 60_000
	value := func(i int) string { return fmt.Sprintf(`{"id":"%06d"}`, i) }
	var content strings.Builder
	content.WriteString(`{"id":"059999","superseded":true}` + "\n")
	for i := range rows {
		content.WriteString(value(i) + "\n")
	}
	f, err := open(t, content.String(), Options{Format: JSONLines, KeepLast: true, RangeBytes: 256 << 10})
	must(t, err)

	c := clustertest.Start(t, cluster.Config{})
	db, err := kv.Connect(t.Context(), kv.Config{Control: c.ControlAddrs()})
	must(t, err)
	defer db.Close()
	admin, err := client.NewAdmin(client.AdminConfig{Control: c.ControlAddrs()})
	must(t, err)
	defer admin.Close()
	before, err := db.TiKV().Begin()
	must(t, err)

	// An earlier run got as far as these rows.
	part, err := open(t, value(7)+"\n"+value(40_000), Options{Format: JSONLines})
	must(t, err)
	_, err = part.Write(t.Context(), db, admin)
	must(t, err)

	var r Result
	running, ended := context.WithCancel(t.Context())
	go func() {
		defer ended()
		r, err = f.Write(t.Context(), db, admin)
	}()
	for sleep.For(running, time.Millisecond) {
		if txn, err := db.TiKV().Begin(); err != nil {
			continue
		} else if _, err := txn.Get(running, []byte("p/000000")); err == nil {
			break
		}
	}
	c.Stores[0].Kill()
	<-running.Done()
	must(t, err)
	if r != (Result{Rows: rows + 1, Written: rows - 2, Unchanged: 2, Superseded: 1}) {
		t.Errorf("the resumed import gave %+v", r)
	}

	after, err := db.TiKV().Begin()
	must(t, err)
	var n int
	held, err := after.Iter([]byte("p/"), []byte("p0"))
	for ; err == nil && held.Valid(); err = held.Next() {
		if string(held.Key()) != fmt.Sprintf("p/%06d", n) || string(held.Value()) != value(n) {
			t.Fatalf("row %d is %s: %s", n, held.Key(), held.Value())
		}
		n++
	}
	must(t, err)
	changes, err := admin.Audit(t.Context(), client.Timestamp(before.StartTS()), client.Timestamp(after.StartTS()), client.Keys{})
	must(t, err)
	ranges, err := admin.Ranges(t.Context(), nil, nil)
	must(t, err)
	if n != rows || changes.Count != rows || len(ranges) < 5 {
		t.Errorf("the cluster has %d rows in %d ranges, after %d changes", n, len(ranges), changes.Count)
	}
}
