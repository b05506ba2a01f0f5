package node

import (
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// nodeAgent is the user agent of a node's calls, and never changes. A node from before
// cluster versions ignores version.Header, but refuses this agent and says why.
const nodeAgent = "rangefeed-wire/2"

// checkVersion refuses a call from a node whose cluster versions do not fit this node's.
// Consumers and writers name neither a version nor a timeline, and pass whatever their release.
func (n *Node) checkVersion(call *tap.Info) error {
	theirs := call.Header[version.Header]
	if len(theirs) == 0 && len(call.Header[callerStampKey]) == 0 {
		return nil
	}
	switch err := n.Version.Handshake().Accept(strings.Join(theirs, ",")); {
	case errors.Is(err, version.ErrBehind) && call.FullMethodName == pb.ControlRecovery_Offer_FullMethodName:
		// That is how an empty control learns the cluster's version.
	case errors.Is(err, version.ErrBehind):
		return status.Error(codes.Unavailable, err.Error())
	case err != nil:
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}
