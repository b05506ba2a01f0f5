package pb

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

// FeedVersion is the encoding of changes that this build serves and reads.
const FeedVersion = 1

// FeedClusterKey is the metadata by which a call names the cluster that it is for.
const FeedClusterKey = "rangefeed-cluster"

// FeedOtherCluster is the code with which a node of another cluster refuses that call.
const FeedOtherCluster = "other_cluster"

// FeedPeersWait is the longest that Describe waits for a node's peers to change.
const FeedPeersWait = 2 * time.Second

// NewFeedPartition encodes p.
func NewFeedPartition(p change.Partition) *FeedPartition {
	return &FeedPartition{Index: p.Index, Of: p.Of}
}

// Decode returns the partition. A nil one is every key.
func (p *FeedPartition) Decode() change.Partition {
	return change.Partition{Index: p.GetIndex(), Of: p.GetOf()}
}

// Set returns the keys, without regard to the partition.
func (k *FeedKeys) Set() (span.Set, error) {
	bounds, prefixes := span.Span{Start: k.GetStart(), End: k.GetEnd()}, k.GetPrefixes()
	switch {
	case len(prefixes) == 0 && bounds.Empty():
		return span.Set{}, errors.New("end must be above start")
	case len(prefixes) == 0:
		return span.Only(bounds), nil
	case !bytes.Equal(bounds.Start, bounds.End):
		return span.Set{}, errors.New("give prefixes, or start and end, not both")
	case len(prefixes) > span.MaxPrefixes:
		return span.Set{}, fmt.Errorf("%d prefixes are over the limit of %d", len(prefixes), span.MaxPrefixes)
	}
	return span.Prefixes(prefixes...), nil
}

// NewFeedSum encodes s.
func NewFeedSum(s change.Sum) *FeedSum { return &FeedSum{Count: s.Count, Digest: s.Digest} }

// Decode returns the count and digest.
func (s *FeedSum) Decode() change.Sum { return change.Sum{Count: s.GetCount(), Digest: s.GetDigest()} }

// MarshalFrames is what package rpc's codec calls. gRPC's own would round the
// buffer up to a megabyte, which every stalled reader would then hold.
func (m *FeedBatch) MarshalFrames() (mem.BufferSlice, error) {
	size := proto.Size(m)
	if size < minPooledBytes || size > maxPooledBytes {
		b, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(b)}, err
	}
	buf := batchBuffers.Get(size)
	var err error
	*buf, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buf)[:0], m)
	return mem.BufferSlice{mem.NewBuffer(buf, &batchBuffers)}, err
}

// Buffers are pooled in steps of minPooledBytes.
const minPooledBytes, maxPooledBytes = 8 << 10, 256 << 10

var batchBuffers bufferPool

// A bufferPool is a mem.BufferPool that does not clear what it hands out.
type bufferPool [maxPooledBytes/minPooledBytes + 1]sync.Pool

func (p *bufferPool) Get(size int) *[]byte {
	steps := (size + minPooledBytes - 1) / minPooledBytes
	if buf, ok := p[steps].Get().(*[]byte); ok {
		*buf = (*buf)[:size]
		return buf
	}
	return new(make([]byte, size, steps*minPooledBytes))
}

func (p *bufferPool) Put(buf *[]byte) { p[cap(*buf)/minPooledBytes].Put(buf) }

// Unmarshal leaves m.Rows and m.Changes pointing into data, which saves copying the bulk
// of the feed.
func (m *FeedBatch) Unmarshal(data []byte) error {
	return unmarshalInPlace(data, m, func(field protowire.Number) *[]byte {
		switch field {
		case batchRowsField:
			return &m.Rows
		case batchChangesField:
			return &m.Changes
		}
		return nil
	})
}

// Name returns the cause as the API writes it, such as "no_quorum".
func (c Cause) Name() string {
	if c == Cause_CAUSE_UNSPECIFIED {
		return "unknown"
	}
	return strings.ToLower(strings.TrimPrefix(c.String(), "CAUSE_"))
}

// Unled reports whether the cause is that no leader with a quorum is heard.
func (c Cause) Unled() bool {
	return c == Cause_CAUSE_NO_QUORUM || c == Cause_CAUSE_NO_LEADER || c == Cause_CAUSE_BROKEN_LINK
}

// CheckConsumerName refuses a name that could not be shown, or is too long to keep.
func CheckConsumerName(name string) error {
	const maxBytes = 200
	if name == "" || len(name) > maxBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("a consumer's name is 1 to %d bytes of printable UTF-8", maxBytes)
	}
	return nil
}
