package log

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A segment's file begins with the magic, a checksum of the rest of the header,
// the version, the timeline, the shard, base and from. Then comes the salt, which
// the checksum of every frame covers. Frames follow.
const (
	magic              = "RFLG"
	formatVersion      = 2
	checkedHeaderBytes = 4 + 4 + 4 + 8 + 8 + 8 + 8
	segmentHeaderBytes = checkedHeaderBytes + 8
)

// errForeign marks a file that is of no use to this log.
var errForeign = errors.New("not a segment of this log")

type segment struct {
	timeline uint64
	base     Offset
	from     timestamp.TS
	end      Offset // Of the frames that are believed sound.
	bytes    int64  // Of the file.
	// salt is drawn at each Open. Offsets and timestamps cannot tell the files of
	// two logs apart, or those of two copies of one log that have both gone on.
	salt Offset
	// index is nil until it has been built. It is set under both flushMu and mu.
	index      *index
	indexTried bool
}

func (l *Log) path(base Offset) string {
	return l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf("%016x.seg", base))
}

func (l *Log) remove(path string) error {
	if err := l.cfg.FS.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (l *Log) encodeHeader(s *segment) []byte {
	b := append([]byte(magic), 0, 0, 0, 0)
	b = binary.BigEndian.AppendUint32(b, formatVersion)
	b = binary.BigEndian.AppendUint64(b, s.timeline)
	b = binary.BigEndian.AppendUint32(b, l.cfg.Shard.Index)
	b = binary.BigEndian.AppendUint32(b, l.cfg.Shard.Of)
	b = binary.BigEndian.AppendUint64(b, uint64(s.base))
	b = binary.BigEndian.AppendUint64(b, uint64(s.from))
	binary.BigEndian.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return binary.BigEndian.AppendUint64(b, uint64(s.salt))
}

func (l *Log) decodeHeader(b []byte) (*segment, error) {
	if len(b) != segmentHeaderBytes || !bytes.HasPrefix(b, []byte(magic)) ||
		binary.BigEndian.Uint32(b[4:]) != crc32.Checksum(b[8:checkedHeaderBytes], castagnoli) {
		return nil, errForeign
	}
	if v := binary.BigEndian.Uint32(b[8:]); v != formatVersion {
		return nil, fmt.Errorf("the log in %s has format version %d, and this build reads version %d; "+
			"it is only a cache, so delete that directory and start again", l.cfg.Dir, v, formatVersion)
	}
	shard := change.Partition{Index: binary.BigEndian.Uint32(b[20:]), Of: binary.BigEndian.Uint32(b[24:])}
	s := &segment{timeline: binary.BigEndian.Uint64(b[12:]), base: Offset(binary.BigEndian.Uint64(b[28:])), from: timestamp.TS(binary.BigEndian.Uint64(b[36:]))}
	s.salt = Offset(binary.BigEndian.Uint64(b[checkedHeaderBytes:]))
	if s.from >= l.cfg.Timelines.Trusted(s.timeline) || shard != l.cfg.Shard {
		return nil, errForeign
	}
	return s, nil
}

// Open takes up what is sound of the log in cfg.Dir, and deletes every other
// file there. It reads the newest segment of each timeline, and in a past one of each
// salt, to find its last checkpoint. Damage to other ones is found by whoever reads them.
func Open(cfg Config) (*Log, error) {
	l := &Log{cfg: cfg, salt: Offset(rand.Uint64()), budget: math.MaxInt64}
	if err := cfg.FS.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		path := cfg.FS.PathJoin(cfg.Dir, name)
		s, err := l.openSegment(path)
		if errors.Is(err, errForeign) {
			err = cfg.FS.RemoveAll(path)
		} else if err == nil {
			l.segments, l.end = append(l.segments, s), s.end
			l.stats.Bytes += s.bytes
		}
		if err != nil {
			return nil, err
		}
	}
	return l, l.recoverEnds()
}

func (l *Log) openSegment(path string) (*segment, error) {
	info, err := l.cfg.FS.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() || info.Size() < segmentHeaderBytes {
		return nil, errForeign
	}
	header := make([]byte, segmentHeaderBytes)
	if l.readFile(path, header, 0) != nil {
		return nil, errForeign // As for any other part that cannot be read, the stores make up for it.
	}
	s, err := l.decodeHeader(header)
	if err != nil {
		return nil, err
	}
	if path != l.path(s.base) || len(l.segments) > 0 && !s.mayFollow(l.last()) {
		return nil, errForeign
	}
	s.bytes = info.Size()
	s.end = s.base + Offset(s.bytes-segmentHeaderBytes)
	return s, nil
}

// mayFollow is needed because a directory that is restored over a newer one can hold
// two histories of the log. Each Open leaves a gap in the offsets, so segments that
// meet must have the same salt. Otherwise they would hide what lies between them.
func (s *segment) mayFollow(last *segment) bool {
	return s.from >= last.from && (s.base > last.end || s.base == last.end && s.salt == last.salt)
}

// recoverEnds ends each timeline's part of the log at its last checkpoint that is
// sound and trusted. The newest of those is the head.
func (l *Log) recoverEnds() error {
	buf := make([]byte, 1<<20)
	for i := len(l.segments) - 1; i >= 0; i-- {
		s := l.segments[i]
		if i+1 < len(l.segments) && l.trustedBefore(s, l.segments[i+1]) {
			continue
		}
		checkpoint, end := l.lastCheckpoint(s, buf)
		if checkpoint != 0 {
			s.end, l.head = end, max(l.head, checkpoint)
			continue
		}
		l.segments = slices.Delete(l.segments, i, i+1)
		l.stats.Bytes -= s.bytes
		if err := l.remove(l.path(s.base)); err != nil {
			return err
		}
	}
	l.recorded, l.reach = l.head, l.head
	return nil
}

// trustedBefore reports whether all of s is trusted, given that the start of next is.
// Only a segment of the same salt is sure to hold nothing above that start.
func (l *Log) trustedBefore(s, next *segment) bool {
	return s.timeline == next.timeline && (s.salt == next.salt || s.timeline == l.cfg.Timelines.Current())
}

// lastCheckpoint returns the last of a segment that is sound and trusted, or 0,
// and the offset at which its frame ends.
func (l *Log) lastCheckpoint(s *segment, buf []byte) (checkpoint timestamp.TS, end Offset) {
	trusted := l.cfg.Timelines.Trusted(s.timeline)
	for at := s.base; at < s.end; {
		f, next, err := l.readFrames(s, at, s.end, buf)
		switch {
		case err == nil && f.Through > trusted && cap(buf) > FrameHeaderBytes:
			buf = make([]byte, FrameHeaderBytes) // It may be several joined. With no room, they come singly.
			continue
		case err != nil || f.Through > trusted:
			return checkpoint, end
		case f.Through != 0:
			checkpoint, end = f.Through, next
		}
		at = next
	}
	return checkpoint, end
}

// readFile fills b. It opens the file each time, so that a reader that stalls
// holds neither a descriptor nor deleted disk space.
func (l *Log) readFile(path string, b []byte, offset int64) error {
	f, err := l.cfg.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if n, err := f.ReadAt(b, offset); n < len(b) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// Timelines returns those of the segments that Open would take up. It changes nothing.
func Timelines(cfg Config) (ids []uint64, _ error) {
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l := &Log{cfg: cfg}
	for _, name := range names {
		if s, err := l.openSegment(cfg.FS.PathJoin(cfg.Dir, name)); err == nil {
			ids = append(ids, s.timeline)
		} else if !errors.Is(err, errForeign) {
			return nil, err
		}
	}
	return ids, nil
}
