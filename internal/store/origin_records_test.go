package store

import (
	"fmt"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
	"github.com/rangefeed/rangefeed/internal/version"
)

func TestAStoreRecordsWhichItIsBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	control := controltest.New(t, controltest.Options{Nodes: 1})
	control.Nodes[0].Versions = version.Range{Oldest: version.Recorded, Newest: version.Recorded}
	control.Nodes[0].Start()
	s := addGaugedStore(t, control, ampleBytes)
	controltest.Eventually(t, func() error {
		if remembered, noted := s.link.Memory().StoreId, s.lastStore(); remembered == 0 || noted != remembered {
			return fmt.Errorf("it remembers that it is store %d, and has noted %d", remembered, noted)
		}
		return nil
	})
}
