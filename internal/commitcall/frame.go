package commitcall

import (
	"encoding/binary"
	"net/http"
)

// These name the upgrade.
const (
	Path     = "/commits"
	Route    = http.MethodPost + " " + Path
	Protocol = "rangefeed-commits"
)

const (
	// LengthBytes begin each frame, and give the size of the rest.
	LengthBytes = 4
	// HeadBytes follow, with the request's id, and its kind or its outcome.
	HeadBytes = 8 + 1
	// MaxRequestBytes bounds a request's frame after its length. It has room for the largest part.
	MaxRequestBytes = 160 << 10
)

// A Kind says what a request is. All but Part are the numbers that the requests have in TiKV's BatchCommands.
type Kind uint8

// The kinds.
const (
	Part     Kind = 0
	Get      Kind = 1
	Scan     Kind = 2
	Prewrite Kind = 3
	BatchGet Kind = 7
	ScanLock Kind = 9
	// Ping has no body, and is answered at once.
	Ping Kind = 255
)

// BeginFrame appends the start of a frame, to which the caller appends the body. tag is a Kind or an Outcome.
func BeginFrame[Tag Kind | Outcome](b []byte, id uint64, tag Tag) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, 0, 0, 0, 0), id), byte(tag))
}

// EndFrame sets the length of a frame that is now whole.
func EndFrame(frame []byte) { binary.BigEndian.PutUint32(frame, uint32(len(frame)-LengthBytes)) }

// SplitFrame takes a frame without its length apart. It reports false if that is too short.
func SplitFrame[Tag Kind | Outcome](frame []byte) (id uint64, tag Tag, body []byte, ok bool) {
	if len(frame) < HeadBytes {
		return 0, 0, nil, false
	}
	return binary.BigEndian.Uint64(frame), Tag(frame[HeadBytes-1]), frame[HeadBytes:], true
}
