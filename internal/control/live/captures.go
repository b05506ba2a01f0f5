package live

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/timestamp"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// forgetAfter is how long a capture node that is down stays in status.
const forgetAfter = 10 * time.Minute

// A Capture is a capture node as it last announced itself.
type Capture struct {
	*pb.CaptureState
	Up       bool
	Reported time.Time // When CaptureState arrived.

	stream *Stream
	heard  time.Time
}

// Captures returns all that have been heard of late, by address.
func (s *State) Captures() []Capture {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.capturesLocked()
}

func (s *State) capturesLocked() []Capture {
	var all []Capture
	for _, c := range s.captures {
		all = append(all, *c)
	}
	slices.SortFunc(all, func(a, b Capture) int { return cmp.Compare(a.Info.Address, b.Info.Address) })
	return all
}

func (s *State) upCapturesLocked() (up []*pb.CaptureState) {
	for _, c := range s.captures {
		if c.Up {
			up = append(up, c.CaptureState)
		}
	}
	return up
}

// Captured returns the latest checkpoint that the capture nodes which are up have for all keys between them, or 0.
// Where a node has merely started does not count, since that rises with each restart even if nothing can be read.
func (s *State) Captured() (captured timestamp.TS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	best := map[uint32]map[uint32]uint64{} // By the number of shards, and then by shard.
	for _, c := range s.captures {
		if shards := max(c.Info.Shards, 1); c.Up && !c.Unmoved {
			if best[shards] == nil {
				best[shards] = map[uint32]uint64{}
			}
			best[shards][c.Info.Shard] = max(best[shards][c.Info.Shard], c.Checkpoint)
		}
	}
	for shards, checkpoints := range best {
		if len(checkpoints) == int(shards) {
			captured = max(captured, timestamp.TS(slices.Min(slices.Collect(maps.Values(checkpoints)))))
		}
	}
	return captured
}

// CaptureList returns those that are up, as the same pointer until that changes.
func (s *State) CaptureList() *pb.CaptureList {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list
}

func (s *State) hearCaptureLocked(from *Stream, state *pb.CaptureState, now time.Time) {
	if address := state.GetInfo().GetAddress(); address != "" {
		old := s.captures[address]
		from.capture, s.captures[address] = address, &Capture{CaptureState: state, Up: true, Reported: now, stream: from, heard: now}
		if old == nil || !old.Up || !proto.Equal(old.Info, state.Info) {
			s.listCapturesLocked()
		}
		if st := s.stores[state.MissedStore]; st != nil && st.up && s.judge.Miss(state, st.watermark.TS, s.upCapturesLocked(), now) {
			ring(s.alarms)
		}
	} else if c := s.captures[from.capture]; c != nil && c.stream == from {
		c.heard = now
	}
}

func (s *State) closeCaptureLocked(from *Stream) {
	if c := s.captures[from.capture]; c != nil && c.stream == from {
		c.Up, c.stream = false, nil
		s.listCapturesLocked()
	}
}

func (s *State) tickCapturesLocked(now time.Time) {
	for address, c := range s.captures {
		silence := now.Sub(c.heard)
		if c.Up = c.stream != nil && silence < downAfter; silence > forgetAfter {
			delete(s.captures, address)
		}
	}
	s.listCapturesLocked()
}

func (s *State) listCapturesLocked() {
	list := &pb.CaptureList{}
	for _, c := range s.capturesLocked() {
		if c.Up {
			list.Captures = append(list.Captures, c.Info)
		}
	}
	if !proto.Equal(list, s.list) {
		s.list = list
	}
}
