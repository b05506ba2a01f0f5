package engine

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastName = "ballast"
	// The ballast takes up to one part in ballastShare of the reserve.
	ballastShare    = 4
	minBallastBytes = 1 << 20
)

func (e *Pebble) ballastPath() string { return e.cfg.FS.PathJoin(e.cfg.Dir, ballastName) }

// Exhausted reports, after DropBallast, whether an engine in dir has much less room than a whole
// ballast gives. That is so once it has started on a full disk and has filled that again, and may be if others have filled it.
func Exhausted(files vfs.FS, dir string) bool {
	if _, err := files.Stat(dir); err != nil {
		return false
	}
	free, reserve := space(files, dir)
	if free >= minBallastBytes { // A start can get as far as clearStages.
		free += stagedBytes(files, dir)
	}
	return free < reserve/ballastShare*3/4
}

// DropBallast makes room for a start, which has to write before it can delete anything else.
// OpenPebble calls it, and so must whoever writes to the disk before that.
func DropBallast(files vfs.FS, dir string) error {
	if err := files.Remove(files.PathJoin(dir, ballastName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// keepRoom looks after the ballast, and after the garbage that a disk with less room can no longer afford.
func (e *Pebble) keepRoom(replay *claim) {
	if free, reserve := e.space(); free < 2*reserve {
		e.must(e.db.Flush()) // What a start has replayed comes first.
	}
	replay.release(replay.left)
	var laid uint64
	for ratio := maxGarbageRatio; ; {
		laid, ratio = e.resizeBallast(laid), e.rewriteIfStricter(ratio)
		select {
		case <-time.After(roomCheckInterval):
		case <-e.closing:
			return
		}
	}
}

// resizeBallast keeps enough for one start while the disk is ample, since others may fill it at any moment.
// Once it is short of room, the ballast grows to its full size. That leaves half of what is free,
// or a store that has started on a full disk could not run.
func (e *Pebble) resizeBallast(laid uint64) uint64 {
	need := e.roomToStart()
	e.claims.mu.Lock()
	free, reserve := e.unclaimedLocked()
	size, written, whole := laid, uint64(minBallastBytes), reserve/ballastShare
	switch grown := min(whole, (free+laid)/2); {
	case free >= 2*reserve && (need > laid || need < laid/4):
		size = min(2*need, whole)
	case free < 2*reserve && grown > laid && (grown == whole || grown > laid+laid/2):
		size, written = grown, grown
	}
	if size == laid {
		e.claims.mu.Unlock()
		return laid
	}
	room := e.claims.take(size) // All of it, since the old file goes first.
	e.claims.mu.Unlock()
	e.layBallast(&room, min(size, written))
	return size
}

// roomToStart is what a start may write: two files of the log, tables of all that it replays, and a manifest.
func (e *Pebble) roomToStart() uint64 {
	const tableBytesPerManifestByte = 1000
	return minBallastBytes + 2*e.logFileBytes() + e.log.Load().Bytes() + e.TableBytes()/tableBytesPerManifestByte
}

// layBallast writes the first bytes of the ballast, and only allocates the rest if the file system can.
func (e *Pebble) layBallast(room *claim, written uint64) {
	size := room.left
	defer room.release(size)
	f, err := e.unwatched.Create(e.ballastPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		if f.Preallocate(0, int64(size)) == nil {
			room.release(size)
		} else {
			written = size
		}
		zeros := make([]byte, roomCheckBytes)
		for left := written / roomCheckBytes; left > 0 && err == nil; left-- {
			if free, reserve := e.space(); room.left > 0 && free < min(reserve/compactionShare, size/2) {
				break // Others have taken the room meanwhile.
			}
			_, err = f.Write(zeros)
			room.release(roomCheckBytes)
		}
		err = errors.Join(err, f.Sync(), f.Close(), syncDir(e.unwatched, e.cfg.Dir))
	}
	if err != nil {
		e.cfg.Log.Warn("cannot set room aside for the next start", "error", err)
	}
}
