package quorum

import (
	"errors"
	"os"
	"testing"

	"github.com/rangefeed/rangefeed/internal/lab/knownbug"
)

// tearAtEndOfFile leaves the node's log as a full disk does when a record has to lengthen the file.
func (n *testNode) tearAtEndOfFile() {
	f, err := os.OpenFile(n.logFile(), os.O_RDWR, 0)
	check(n.t, err)
	end, _ := endOfRecords(f)
	// The length promises 4,096 bytes, and only the first few follow.
	_, err = f.WriteAt([]byte("\x00\x10\x00\x00\x00\x00\x00\x00\x08\x02\x10\x01"), end)
	check(n.t, errors.Join(err, f.Truncate(end+12), f.Close()))
}

// To repair such a log, etcd first copies it. A directory in the copy's place stands in for the
// full disk, which a test cannot have without root: either way the system refuses the call.
func TestALogThatAFullDiskHasTornIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	if knownbug.Expected(t, "Full disks can make sound control nodes call themselves damaged") {
		return
	}
	nodes := startThree(t)
	nodes[0].writeHold()
	stopAll(nodes...)
	for _, n := range nodes {
		n.tearAtEndOfFile()
		check(t, os.Mkdir(n.logFile()+".broken", 0o700))
		q, err := Open(n.cfg)
		check(t, err)
		m, err := q.startEtcd("existing", 0, logEnd{})
		if err == nil {
			q.stopEtcd(m)
		} else if q.cannotRun(err) == nil {
			t.Errorf("%s neither starts nor ends, but calls its data %s: %v", n.cfg.Address, q.hello().State, err)
		}
		check(t, q.listener.Close())
	}
}
