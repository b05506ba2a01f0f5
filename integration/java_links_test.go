//go:build integration

package integration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/lab/cluster/clustertest"
	"github.com/rangefeed/rangefeed/internal/lab/fault"
)

func TestOurJavaWriterGetsRoundABrokenLink(t *testing.T) {
	t.Parallel()
	t.Run("between single nodes", javaGetsRoundLinksBetweenNodes)
	t.Run("between uneven racks", javaGetsRoundALinkBetweenRacks)
}

// Five stores stand in three racks, each with a control node. The oracle's rack has one store, and loses its link to a rack of two.
func javaGetsRoundALinkBetweenRacks(t *testing.T) {
	t.Parallel()
	r, err := fault.NewRig(cluster.Config{Binary: clustertest.Binary(t), Controls: 3, Stores: 5, Racks: 3})
	must(t, err)
	defer r.Close()
	must(t, r.Start(), r.WaitReady(t.Context()))
	l := &lab{Cluster: r.Cluster}
	var keys [][]byte
	var writes []string
	for i := 1; i <= 9; i++ {
		keys, writes = append(keys, fmt.Append(nil, "load/", i)), append(writes, fmt.Sprint("load/", i, "=delivered"))
	}
	admin := l.admin(t)
	eventually(t, "the ranges split", func() error { return admin.SplitAndScatter(t.Context(), keys...) })
	must(t, r.WaitReady(t.Context()))
	writesToAll := func(when string, do func(storeCall) (string, error)) {
		t.Helper()
		if told, err := do(storeCall{verb: "apart", a: strings.Join(writes, ",")}); strings.Count(told, " and ") != len(writes)-1 {
			t.Fatalf("%s, the commits were told %q: %v", when, told, err)
		}
	}
	running := drive(t, l.javaCalls("ours", "tikv-old"))
	writesToAll("with every link whole", running)

	status, err := admin.Status(t.Context())
	must(t, err)
	oracle := r.NodeAt(status.Oracle)
	near := []string{oracle.Name, r.Stores[2].Name}
	far := []string{r.Controls[(slices.Index(r.Controls, oracle)+1)%3].Name, r.Stores[0].Name, r.Stores[3].Name}
	r.Apply(fault.Rule{From: near, To: far, Cut: true})
	r.Apply(fault.Rule{From: far, To: near, Cut: true})
	// The oracle may move to the third rack after some seconds, so the writes go on until well after that.
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
		writesToAll("while the link is down", running)
	}
	writesToAll("started while the link is down", drive(t, l.javaCalls("ours", "tikv")))
}

func javaGetsRoundLinksBetweenNodes(t *testing.T) {
	t.Parallel()
	r, err := fault.NewRig(cluster.Config{Binary: clustertest.Binary(t), Controls: 3})
	must(t, err)
	defer r.Close()
	must(t, r.Start(), r.WaitReady(t.Context()))
	statusOf := func(address string) *client.ClusterStatus {
		admin, err := client.NewAdmin(client.AdminConfig{Control: []string{address}})
		must(t, err)
		defer admin.Close()
		status, err := admin.Status(t.Context())
		must(t, err)
		return status
	}
	l := &lab{Cluster: r.Cluster}
	commits := func(when string, do func(storeCall) (string, error)) {
		t.Helper()
		if _, err := do(storeCall{verb: "apart", a: "a=1,b=2"}); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
	running := drive(t, l.javaCalls("ours", "tikv-old"))
	commits("with every link whole", running)

	oracle := r.NodeAt(statusOf(r.ControlAddrs()[0]).Oracle)
	mend := r.Apply(fault.Rule{From: []string{fault.Outside}, To: []string{oracle.Name}, Cut: true})
	commits("cut off from the oracle", running)
	commits("started while cut off from the oracle", drive(t, l.javaCalls("ours", "tikv")))
	mend()

	// Each control node hears one store, so the oracle has no better successor. Its own is a follower.
	stores := statusOf(oracle.Addr()).Stores
	leader := slices.IndexFunc(stores, func(s client.StoreStatus) bool { return s.Leaders > 0 })
	for i := range r.Controls {
		control := r.Controls[(slices.Index(r.Controls, oracle)+i)%3]
		missed := []string{r.NodeAt(stores[(leader+i)%3].Address).Name, r.NodeAt(stores[(leader+i+1)%3].Address).Name}
		r.Apply(fault.Rule{From: missed, To: []string{control.Name}, Cut: true})
	}
	eventually(t, "the oracle misses the leader", func() error {
		if store := statusOf(oracle.Addr()).Stores[leader]; store.Up {
			return fmt.Errorf("it hears store %d", store.ID)
		}
		return nil
	})
	commits("with a leader that the oracle does not hear", drive(t, l.javaCalls("ours", "tikv")))
}
