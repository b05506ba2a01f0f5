package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// A frame is the records of one sync:
//
//	salt      8 bytes  the same as in the file's name
//	checksum  4 bytes  CRC-32C of all that follows
//	first     8 bytes  the number of the first record
//	length    8 bytes  of the records
//	records            each a varint length and that many bytes
//
// A reused file still holds frames of its earlier life, and a client's value may be made
// to look like a frame. Neither can have the salt, which is drawn at random for each use.
const (
	checksumAt  = 8
	firstAt     = 12
	lengthAt    = 20
	headerBytes = 28
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal fills in the header at the start of frame.
func seal(frame []byte, salt, first uint64) {
	binary.BigEndian.PutUint64(frame, salt)
	binary.BigEndian.PutUint64(frame[firstAt:], first)
	binary.BigEndian.PutUint64(frame[lengthAt:], uint64(len(frame)-headerBytes))
	binary.BigEndian.PutUint32(frame[checksumAt:], crc32.Checksum(frame[firstAt:], castagnoli))
}

// intact returns the frame at the start of data, or nil if it is cut short or damaged.
func intact(data []byte) []byte {
	if len(data) < headerBytes {
		return nil
	}
	length := binary.BigEndian.Uint64(data[lengthAt:])
	if length > uint64(len(data)-headerBytes) {
		return nil
	}
	frame := data[:headerBytes+length]
	if crc32.Checksum(frame[firstAt:], castagnoli) != binary.BigEndian.Uint32(frame[checksumAt:]) {
		return nil
	}
	return frame
}

// frames yields every intact frame in a file, with its offset. It goes on past a damaged
// one, so that the caller sees a gap in the records' numbers and not an early end.
func frames(file []byte, salt uint64) iter.Seq2[int, []byte] {
	mark := binary.BigEndian.AppendUint64(nil, salt)
	return func(yield func(int, []byte) bool) {
		for at := 0; ; {
			skipped := bytes.Index(file[at:], mark)
			if skipped < 0 {
				return
			}
			at += skipped
			frame := intact(file[at:])
			if frame != nil && !yield(at, frame) {
				return
			}
			at += max(len(frame), 1)
		}
	}
}

// records yields the numbered records of those frames.
func records(file []byte, salt uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, frame := range frames(file, salt) {
			for n, rest := binary.BigEndian.Uint64(frame[firstAt:]), frame[headerBytes:]; len(rest) > 0; n++ {
				length, width := binary.Uvarint(rest)
				if width <= 0 || length > uint64(len(rest)-width) {
					break
				}
				if !yield(n, rest[width:][:length]) {
					return
				}
				rest = rest[width:][length:]
			}
		}
	}
}
