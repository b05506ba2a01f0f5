package controltest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const lostTag = 0x5eed_f00d_dead_beef

// HearLostFuture has the node hear a count of synced writes that a store's first start reported, and then lost when it was restored with its memory.
func (n *Node) HearLostFuture(store, count uint64) {
	conn, err := Dial(n.Address)
	if err != nil {
		n.t.Fatal(err)
	}
	defer conn.Close()
	Eventually(n.t, func() error {
		stream, err := pb.NewControlClient(conn).Attend(n.t.Context())
		if err != nil {
			return err
		}
		receipt := &pb.SyncReceipt{Count: count, Tag: lostTag}
		_ = stream.Send(&pb.Report{Greeting: &pb.Greeting{StoreId: store, Incarnation: 1}, Receipt: receipt}) // Recv says why not.
		for {
			if notice, err := stream.Recv(); err != nil || notice.Receipt.GetTag() == receipt.Tag {
				return err
			}
		}
	})
}

// AwaitRecordOfLostFuture returns once the node's log has what HearLostFuture has told it.
func (n *Node) AwaitRecordOfLostFuture() {
	tag := binary.LittleEndian.AppendUint64(nil, lostTag)
	Eventually(n.t, func() error {
		missing := errors.New("the receipt is not recorded")
		err := filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".wal" {
				return err
			}
			log, err := os.ReadFile(path)
			if bytes.Contains(log, tag) {
				missing = nil
			}
			return err
		})
		return errors.Join(err, missing)
	})
}
