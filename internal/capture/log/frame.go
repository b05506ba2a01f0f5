package log

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// FrameHeaderBytes is what a frame takes on disk beside its changes: checksum
// and length in 4 bytes each, then Through, count and digest in 8.
const FrameHeaderBytes = 32

var (
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
	errShortFrame = errors.New("frame is cut short")
	errChecksum   = errors.New("frame has a wrong checksum")
)

// A Frame is consecutive changes of the feed.
type Frame struct {
	Changes change.Block
	Sum     change.Sum // Of Changes.
	// Through is a checkpoint: the changes at or below it end with this frame.
	// It is 0 if the frame holds only part of one transaction, and more follows.
	Through timestamp.TS
}

// encode returns the frame's bytes, for the given place: its offset plus its segment's salt.
func (f Frame) encode(at Offset) []byte {
	var header [FrameHeaderBytes]byte
	binary.BigEndian.PutUint32(header[4:], uint32(len(f.Changes)))
	binary.BigEndian.PutUint64(header[8:], uint64(f.Through))
	binary.BigEndian.PutUint64(header[16:], f.Sum.Count)
	binary.BigEndian.PutUint64(header[24:], f.Sum.Digest)
	b := append(header[:], f.Changes...)
	binary.BigEndian.PutUint32(b, checksum(b, at))
	return b
}

// checksum depends on the place, so a sound frame in the wrong one fails it.
func checksum(frame []byte, at Offset) uint32 {
	return crc32.Update(uint32(at^at>>32), castagnoli, frame[4:])
}

// frameSize returns the size of the frame whose header b begins with.
func frameSize(b []byte) int { return FrameHeaderBytes + int(binary.BigEndian.Uint32(b[4:])) }

// decodeFrame checks and returns the frame that b, from a disk, begins with.
func decodeFrame(b []byte, at Offset) (Frame, error) {
	if len(b) < FrameHeaderBytes || len(b) < frameSize(b) {
		return Frame{}, errShortFrame
	}
	if binary.BigEndian.Uint32(b) != checksum(b[:frameSize(b)], at) {
		return Frame{}, errChecksum
	}
	f := trustFrame(b)
	if f.Through == 0 && len(f.Changes) == 0 {
		return Frame{}, change.ErrMalformed
	}
	return f, f.Changes.Check()
}

func trustFrame(b []byte) Frame {
	return Frame{
		Changes: b[FrameHeaderBytes:frameSize(b)],
		Through: timestamp.TS(binary.BigEndian.Uint64(b[8:])),
		Sum:     change.Sum{Count: binary.BigEndian.Uint64(b[16:]), Digest: binary.BigEndian.Uint64(b[24:])},
	}
}

// A Framer cuts sorted changes into frames. It cuts between transactions where
// it can, so that nearly every frame offers a replaying reader a checkpoint.
type Framer struct {
	// MaxBytes bounds a frame's changes, unless it holds a single larger one.
	MaxBytes int
	// Emit receives each frame, whose changes are valid during the call.
	Emit func(Frame) error

	held  change.Block
	whole Frame // The transactions of held that have ended.
	ts    timestamp.TS
	sum   change.Sum // Of the rest of held, which is at ts.
}

// Add takes the next change.
func (f *Framer) Add(r change.Record) error {
	if r.TS() != f.ts {
		f.endTransaction(r.TS() - 1)
		f.ts = r.TS()
	}
	if len(f.held)+r.Size() > f.MaxBytes && len(f.whole.Changes) > 0 {
		if err := f.emitWhole(); err != nil {
			return err
		}
	}
	if len(f.held)+r.Size() > f.MaxBytes && len(f.held) > 0 {
		part := Frame{Changes: f.held, Sum: f.sum}
		f.held, f.sum = f.held[:0], change.Sum{}
		if err := f.Emit(part); err != nil {
			return err
		}
	}
	f.held = f.held.AppendRecord(r)
	f.sum.Add(r)
	return nil
}

// End emits the rest, as the last changes at or below through.
func (f *Framer) End(through timestamp.TS) error {
	f.endTransaction(through)
	return f.emitWhole()
}

// Reset forgets the changes that were not emitted.
func (f *Framer) Reset() { *f = Framer{MaxBytes: f.MaxBytes, Emit: f.Emit, held: f.held[:0]} }

func (f *Framer) endTransaction(through timestamp.TS) {
	f.whole, f.sum = Frame{Changes: f.held, Sum: f.whole.Sum.Plus(f.sum), Through: through}, change.Sum{}
}

func (f *Framer) emitWhole() error {
	err := f.Emit(f.whole)
	f.held, f.whole = append(f.held[:0], f.held[len(f.whole.Changes):]...), Frame{}
	return err
}
