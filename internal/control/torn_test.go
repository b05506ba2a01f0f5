package control_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/rangefeed/rangefeed/internal/control/controltest"
)

func TestALoneNodeStartsAfterAWriteThatStoppedInMidRecord(t *testing.T) {
	t.Parallel()
	c := controltest.Start(t, controltest.Options{})
	n := c.Nodes[0]
	// A record's length and its first bytes: its type, its checksum, and then its data.
	torn := append(binary.LittleEndian.AppendUint64(nil, 40), "\x08\x02\x10\x01\x1a\x22abc"...)
	for _, written := range []int{9, 12, len(torn)} {
		before := n.Status().Now
		check(t, n.Stop())
		path := must(filepath.Glob(filepath.Join(n.Dir, "etcd/member/wal/*.wal")))(t)[0]
		log := must(os.ReadFile(path))(t)
		end := 0
		for length := uint64(1); length != 0; {
			if length = binary.LittleEndian.Uint64(log[end:]) & (1<<56 - 1); length != 0 {
				end += 8 + int(length+7)/8*8
			}
		}
		check(t, os.WriteFile(path, bytes.Join([][]byte{log[:end], torn[:written], log[end+written:]}, nil), 0o600))
		n.Start()
		if after := n.Status().Now; after <= before {
			t.Fatalf("with %d bytes of a record written, time went from %d to %d", written, before, after)
		}
	}
}
