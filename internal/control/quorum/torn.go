package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
)

// A record of etcd's log follows its length, which is the low 56 bits of 8 bytes.
const (
	lengthBytes = 8
	lengthMask  = 1<<56 - 1
)

// dropTornRecord cuts off a last record of etcd's log that a failed write left
// unfinished, and that was therefore never acknowledged. etcd does so itself only
// if the write stopped between sectors, and otherwise never starts again. Any
// other damage is left for etcd to find.
func dropTornRecord(etcdDir string) error {
	files, err := filepath.Glob(filepath.Join(datadir.ToWALDir(etcdDir), "*.wal"))
	if err != nil || len(files) == 0 {
		return err
	}
	f, err := os.OpenFile(files[len(files)-1], os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	bad, found := firstBadRecord(f)
	if !found {
		return nil
	}
	rest, err := io.ReadAll(io.NewSectionReader(f, bad, wal.SegmentSizeBytes))
	if err != nil || len(rest) < lengthBytes {
		return err
	}
	// The file was made full of zeros, so they show where writing stopped.
	written, whole := bytes.TrimRight(rest, "\x00"), lengthBytes+binary.LittleEndian.Uint64(rest)&lengthMask
	if uint64(len(written)) >= whole || whole > uint64(len(rest)) {
		return nil
	}
	_, err = f.WriteAt(make([]byte, len(written)), bad)
	return errors.Join(err, f.Sync())
}

// firstBadRecord returns the offset of the first record that does not decode.
func firstBadRecord(f *os.File) (offset int64, found bool) {
	decoder := wal.NewDecoder(fileutil.NewFileReader(f))
	for {
		var record walpb.Record
		if err := decoder.Decode(&record); err != nil {
			return decoder.LastOffset(), !errors.Is(err, io.EOF)
		}
		if record.GetType() == wal.CrcType { // The checksum runs on from the file before.
			decoder.UpdateCRC(record.GetCrc())
		}
	}
}
