package conformance

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/lab/cluster"
	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/internal/uplink"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// memoryOf returns what a store has saved of all that it has heard from control.
func (s site) memoryOf(n *cluster.Node) *pb.Memory {
	memory := &pb.Memory{}
	if data, err := os.ReadFile(filepath.Join(n.Dir, uplink.MemoryFile)); err == nil {
		s.must(proto.Unmarshal(data[1:len(data)-crc32.Size], memory))
	}
	return memory
}

// The disks are a few seconds old, and they have written more than the latest ever did by the time the stores return.
func TestOldDisksOfControlThatHaveOutgrownTheLatestAdmitNoStore(t *testing.T) {
	s := startSite(t, cluster.Config{Captures: 1})
	admin, err := client.NewAdmin(client.AdminConfig{Control: s.ControlAddrs()})
	s.must(err)
	defer admin.Close()
	old, latest := s.backUpFrozen(), t.TempDir()
	now := s.now()
	s.call(s.capture, `POST /v1/consumers/billing/ack {"ts":"%d"}`, now).is(200)
	for _, n := range s.Stores {
		s.eventually("the store has saved a mark from after the copy", func() bool {
			return timestamp.TS(s.memoryOf(n).Mark) > timestamp.TS(now).Add(2*time.Second)
		})
	}
	each(s.Nodes(), (*cluster.Node).Pause)
	each(s.Nodes(), (*cluster.Node).Kill)

	var heard uint64
	for _, n := range s.Stores {
		heard = max(heard, s.memoryOf(n).Revision)
	}
	for _, n := range s.Controls {
		s.must(n.BackUp(latest))
		s.must(n.Restore(old))
		s.must(n.Start())
	}
	answers := func() bool { _, err := admin.Status(s.context()); return err == nil }
	s.eventually("the old disks serve", answers)
	for range heard {
		time.Sleep(time.Millisecond) // Only a later time is written.
		s.eventually("control has written", func() bool { return admin.ConfirmClock(s.context(), time.Now()) == nil })
	}
	for _, n := range s.Stores {
		s.must(n.Start())
		s.eventually("the store is turned away", func() bool { return strings.Contains(n.LogTail(), "disks were set back") })
	}
	s.eventually("control says that it was set back", func() bool {
		_, err := admin.Status(s.context())
		return err != nil && strings.Contains(err.Error(), "disks were set back")
	})

	s.restart(s.Controls, from(latest))
	s.eventually("the consumer is back", func() bool { return s.call(s.capture, "GET /v1/consumers/billing").status == 200 })
	s.commit("invoice/1", "a")
}
