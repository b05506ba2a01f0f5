package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"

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

// settleFiles makes what etcd is about to read the same as what is on the disk. After a crash
// or a failed sync, the last writes may be only in the kernel's cache. etcd would take them for
// durable, and acknowledge them. A sync alone is no cure, as the kernel does not retry a failed write.
func settleFiles(etcdDir string) error {
	return errors.Join(settleLog(etcdDir, func(f *os.File) syncer { return f }), settleDatabase(etcdDir))
}

// A syncer is the way to a file's disk, through the kernel's cache.
type syncer interface {
	io.WriterAt
	Sync() error
}

// settleDatabase writes the first two pages again. They name the others, once those are synced.
func settleDatabase(etcdDir string) error {
	f, err := os.OpenFile(datadir.ToBackendFileName(etcdDir), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	return errors.Join(writeAgain(f, f, 2*int64(os.Getpagesize())), syncDir(datadir.ToSnapDir(etcdDir)))
}

// settleLog writes the log's last file again. etcd begins a file only once the one before is synced.
func settleLog(etcdDir string, diskOf func(*os.File) syncer) error {
	files, err := logFiles(etcdDir)
	if err != nil || len(files) == 0 {
		return err
	}
	f, err := os.OpenFile(files[len(files)-1], os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	end, err := endOfRecords(f)
	if isDiskFailure(err) {
		return err
	}
	if !errors.Is(err, io.EOF) {
		if err := dropTornRecord(f, end); err != nil {
			return err
		}
	}
	return errors.Join(writeAgain(f, diskOf(f), end), syncDir(datadir.ToWALDir(etcdDir)))
}

// writeAgain writes the first bytes of a file over themselves, and syncs it.
func writeAgain(f *os.File, to syncer, length int64) error {
	if _, err := io.CopyBuffer(io.NewOffsetWriter(to, 0), io.NewSectionReader(f, 0, length), make([]byte, 1<<20)); err != nil {
		return err
	}
	return to.Sync()
}

// dropTornRecord cuts off the bad record at an offset of etcd's log, if a failed write left it
// unfinished, so that it was never acknowledged. etcd does so itself only if the write stopped
// between sectors, and otherwise never starts again. Any other damage is left for etcd to find.
func dropTornRecord(f *os.File, bad int64) error {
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
	return err
}

// endOfRecords returns the offset at which decoding stops, and why. That is io.EOF if all is well.
func endOfRecords(f *os.File) (offset int64, err error) {
	decoder := wal.NewDecoder(fileutil.NewFileReader(f))
	for {
		var record walpb.Record
		if err := decoder.Decode(&record); err != nil {
			return decoder.LastOffset(), err
		}
		if record.GetType() == wal.CrcType { // The checksum runs on from the file before.
			decoder.UpdateCRC(record.GetCrc())
		}
	}
}
