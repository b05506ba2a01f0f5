package pd

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/internal/agent"
)

const unsafeClientText = "this cluster does not serve tikv-client for Python or Rust, which can lose writes and report success: " +
	"read and write with rangefeed.writer of the Python package rangefeed[writer], or from Go or Java" + agent.AllowHint

// barred reports whether a caller must get no timestamp. The commit of TiKV's Rust crate succeeds if it reaches
// no store, so only control can stop it: without timestamps it can neither begin a transaction nor commit one.
func (s *server) barred(ctx context.Context) bool {
	if !agent.Of(ctx).IsRust() {
		return false
	}
	allowed := false
	for _, e := range s.Roster().GetStores() {
		if !e.Info.Reachable() {
			continue
		}
		if allowed = e.Info.AllowsUnsafeClients; !allowed {
			break
		}
	}
	return !allowed
}

// refuseConnected refuses a barred client that has connected already. That one shows only the members that it was first
// told of, as if none answered, so the way forward is logged too.
func (s *server) refuseConnected(ctx context.Context) error {
	s.refusals.Do(func() {
		from, _ := peer.FromContext(ctx)
		s.Log.Warn("a client that had connected earlier is refused, and will say that it has failed to connect: "+unsafeClientText, "from", from.Addr)
	})
	return status.Error(codes.FailedPrecondition, unsafeClientText)
}

// noMembers keeps a barred client from connecting. It drops the text of an error, but shows the members that it could not dial.
func noMembers(header *pdpb.ResponseHeader) *pdpb.GetMembersResponse {
	nobody := &pdpb.Member{Name: unsafeClientText}
	return &pdpb.GetMembersResponse{Header: header, Leader: nobody, Members: []*pdpb.Member{nobody}}
}
