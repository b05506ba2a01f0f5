package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/store/engine"
	"github.com/rangefeed/rangefeed/internal/uplink"
)

// A store's data says for itself which cluster and which history it comes from. The link's own
// file cannot speak for it, since either can be lost, or be put back, without the other.

func memoryKey() []byte { return []byte{engine.MetaPrefix, 'h'} }

// A rememberingDisk syncs no write without what the store has heard from control by then.
type rememberingDisk struct {
	*engine.Pebble
	link     *uplink.Link
	revision uint64 // That of the memory which was last written.
}

func (d *rememberingDisk) Sync() func() {
	if heard := d.link.Memory(); heard.Revision != d.revision {
		saved, _ := proto.Marshal(heard) // Integers cannot fail.
		d.Set(memoryKey(), saved)
		d.revision = heard.Revision
	}
	return d.Pebble.Sync()
}

// labelPrefix and a cluster's id name an empty file in the data, which can be read when nothing else can.
const labelPrefix = "CLUSTER-"

// label needs no sync: data without a label is only kept for longer.
func (p *process) label(cluster uint64) error {
	f, err := os.OpenFile(filepath.Join(p.dataDir(), fmt.Sprint(labelPrefix, cluster)), os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("the disk is full or failing: %w", err)
	}
	return f.Close()
}

// owner returns the cluster that the data belongs to, or 0 unless it has exactly one label.
func (p *process) owner() (cluster uint64, err error) {
	entries, err := os.ReadDir(p.dataDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	labels := 0
	for _, e := range entries {
		if id, ok := strings.CutPrefix(e.Name(), labelPrefix); ok {
			cluster, _ = strconv.ParseUint(id, 10, 64) // Anything else names no cluster.
			labels++
		}
	}
	if labels != 1 {
		return 0, nil
	}
	if served := cmp.Or(p.link.ClusterID(), cluster); cluster != 0 && served != cluster {
		return 0, fmt.Errorf("%s belongs to another cluster (%d, and control serves %d): point --control at that cluster, or use an empty directory", p.dataDir(), cluster, served)
	}
	return cluster, nil
}
