package bench

import (
	"context"
	"time"
)

// upgradeNodes restarts each node as soon as it has a permit, and then finalizes the upgrade.
func (st *stage) upgradeNodes(ctx context.Context) error {
	began := time.Now()
	for _, n := range st.cluster.Nodes() {
		if n.AwaitPermit(ctx, st.admin) != nil {
			st.note("the upgrade ended within its window", truth(false))
			return nil //nolint:nilerr // That is a result.
		}
		n.Binary = ""
		if err := n.Restart(); err != nil {
			return err
		}
	}
	version, err := st.cluster.FinalizeUpgrade(ctx, st.admin)
	if st.note("the upgrade ended within its window", truth(err == nil)); err == nil {
		st.note("seconds that the upgrade took", time.Since(began).Seconds())
		st.note("cluster version afterwards", float64(version))
	}
	return nil
}

func (st *stage) killFirstStore(context.Context) error {
	st.cluster.Stores[0].Kill()
	return nil
}

// crashSecondStore kills a store of another rack than the first one's, and starts it at once.
func (st *stage) crashSecondStore(context.Context) error {
	st.cluster.Stores[1].Kill()
	return st.cluster.Stores[1].Start()
}
