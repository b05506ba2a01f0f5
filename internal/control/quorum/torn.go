package quorum

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A record of etcd's log follows its length, which is the low 56 bits of 8 bytes.
const (
	lengthBytes = 8
	lengthMask  = 1<<56 - 1
	// maxRecordBytes is more than etcd takes in one write.
	maxRecordBytes = 2 << 20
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
	if uint64(len(written)) >= whole {
		return nil
	}
	// A full disk stops a write that makes the file longer. etcd would first copy the whole file, and its failure
	// to do so would pass for damage. A damaged length can point beyond the end too, but then records follow.
	if whole > uint64(len(rest)) && (whole > maxRecordBytes || len(soundRecords(rest)) > 0) {
		return nil
	}
	_, err = f.WriteAt(make([]byte, len(written)), bad)
	return err
}

// commitBeyondGap returns the highest entry that is called committed in the log's last file, after the point
// where etcd stops reading. etcd takes a sector of zeros for the end, and would erase all that follows.
func commitBeyondGap(etcdDir string) (commit uint64, err error) {
	files, err := logFiles(etcdDir)
	if err != nil || len(files) == 0 {
		return 0, err
	}
	f, err := os.Open(files[len(files)-1])
	if err != nil {
		return 0, err
	}
	defer f.Close()
	end, err := endOfRecords(f)
	if isDiskFailure(err) {
		return 0, err
	}
	rest, err := readWritten(f, end)
	for _, record := range soundRecords(rest) {
		var state raftpb.HardState
		if record.GetType() == wal.StateType && proto.Unmarshal(record.Data, &state) == nil {
			commit = max(commit, state.GetCommit())
		}
	}
	return commit, err
}

// soundRecords searches a piece of the log for records. Each checksum runs on from the one before,
// so it finds only those that follow another.
func soundRecords(rest []byte) (found []*walpb.Record) {
	var previous *walpb.Record
	for castagnoli := crc32.MakeTable(crc32.Castagnoli); len(rest) >= lengthBytes; {
		length, record := binary.LittleEndian.Uint64(rest)&lengthMask, &walpb.Record{}
		if rest = rest[lengthBytes:]; length == 0 || length > uint64(len(rest)) || proto.Unmarshal(rest[:length], record) != nil {
			previous = nil
			continue
		}
		if previous != nil && crc32.Update(previous.GetCrc(), castagnoli, record.Data) == record.GetCrc() {
			found = append(found, record)
		}
		previous, rest = record, rest[min((length+lengthBytes-1)/lengthBytes*lengthBytes, uint64(len(rest))):]
	}
	return found
}

// readWritten reads a file from an offset, but for most of the zeros at its end.
func readWritten(f *os.File, from int64) ([]byte, error) {
	const chunkBytes = 64 << 10
	chunk, zeros, end := make([]byte, chunkBytes), make([]byte, chunkBytes), from
	for at := from; ; at += chunkBytes {
		n, err := f.ReadAt(chunk, at)
		if !bytes.Equal(chunk[:n], zeros[:n]) {
			end = at + 2*chunkBytes // A record may end in zeros.
		}
		if errors.Is(err, io.EOF) {
			return io.ReadAll(io.NewSectionReader(f, from, end-from))
		} else if err != nil {
			return nil, err
		}
	}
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
