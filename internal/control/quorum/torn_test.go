package quorum

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func FuzzOnlyAnUnfinishedLastRecordIsDropped(f *testing.F) {
	// A record of 4 bytes and as many of padding, which sets the checksum to 0.
	const whole = "\x04\x00\x00\x00\x00\x00\x00\x84\x08\x04\x10\x00\x00\x00\x00\x00"
	f.Add([]byte(whole + "\x28\x00\x00\x00\x00\x00\x00\x00\x08\x02\x10\x01\x1a\x22abc"))
	f.Add([]byte(whole + "\x08\x00\x00\x00\x00\x00\x00\x00damaged!" + whole))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, written []byte) {
		dir := t.TempDir()
		path, log := filepath.Join(datadir.ToWALDir(dir), "0.wal"), append(bytes.Clone(written), make([]byte, 1024)...)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, log, 0o600), settleLog(dir)); err != nil {
			t.Fatal(err)
		}
		after, err := os.ReadFile(path)
		if err != nil || len(after) != len(log) || !bytes.HasPrefix(log, bytes.TrimRight(after, "\x00")) {
			t.Fatalf("%q became %q, %v", written, bytes.TrimRight(after, "\x00"), err)
		}
		if bytes.HasPrefix(log, []byte(whole)) && !bytes.HasPrefix(after, []byte(whole)) {
			t.Fatal("a whole record was dropped")
		}
	})
}
