package pb

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/span"
)

// NewStreamTarget names a store.
func NewStreamTarget(cluster, timeline, store uint64) *StreamTarget {
	return &StreamTarget{Cluster: cluster, Timeline: timeline, Store: store}
}

// Check returns the gRPC error with which a store refuses a call meant for t.
// It calls timeline for the store's own only if t names one.
func (t *StreamTarget) Check(cluster, store uint64, timeline func() uint64) error {
	if t.GetCluster() != cluster || t.GetStore() != store {
		return status.Errorf(codes.FailedPrecondition, "this is store %d of cluster %d, not store %d of cluster %d",
			store, cluster, t.GetStore(), t.GetCluster())
	}
	if t.GetTimeline() != 0 && t.GetTimeline() != timeline() {
		return status.Errorf(codes.Unavailable, "store %d and the caller are in different timelines, until both have heard from control", store)
	}
	return nil
}

// Span returns the shard's keys.
func (h *StreamHello) Span() span.Span { return span.Span{Start: h.GetStart(), End: h.GetEnd()} }

// Shard returns the shard's partition.
func (h *StreamHello) Shard() change.Partition {
	return change.Partition{Index: h.GetPartition(), Of: h.GetPartitions()}
}

// Span returns the keys asked for.
func (s *StreamSubscribe) Span() span.Span { return span.Span{Start: s.GetStart(), End: s.GetEnd()} }

// Span returns the range's keys.
func (e *StreamEvent) Span() span.Span { return span.Span{Start: e.GetStart(), End: e.GetEnd()} }

// Span returns the part's keys.
func (p *HistoryPart) Span() span.Span { return span.Span{Start: p.GetStart(), End: p.GetEnd()} }
