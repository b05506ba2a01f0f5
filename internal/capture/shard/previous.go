package shard

import (
	"github.com/rangefeed/rangefeed/internal/capture/log"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// PreviousHead is Head for the log of previous values.
func (s *Shard) PreviousHead() timestamp.TS { return s.previous.Head() }

// ReadPrevious is ReadLog for the log of previous values.
func (s *Shard) ReadPrevious(after timestamp.TS, at log.Offset, buf []byte) log.Read {
	return s.read(s.previous, after, at, buf)
}

// SkipPrevious leaves a gap in the log of previous values, up to ts.
func (s *Shard) SkipPrevious(ts timestamp.TS) { s.previous.Skip(ts) }

// AppendPrevious adds a frame to the log of previous values. It waits for the
// disk only if that has fallen behind by the whole of the log's tail.
func (s *Shard) AppendPrevious(f log.Frame) error {
	s.previous.Append(f)
	if s.previous.Stats().Unwritten > s.cfg.TailBytes {
		return s.Flush()
	}
	nudge(s.dirty)
	return nil
}

// flushLogs keeps both logs within maxBytes. Previous values get at most half, and
// go with their changes, so that they give the disk back once nobody asks for them.
func (s *Shard) flushLogs(maxBytes int64) error {
	useful := int64(s.previous.BytesAbove(s.log.Stats().Oldest)) + segmentBytes(s.cfg)
	if err := s.previous.Flush(min(useful, maxBytes/2)); err != nil {
		return err
	}
	return s.log.Flush(maxBytes - s.previous.Stats().Bytes)
}
