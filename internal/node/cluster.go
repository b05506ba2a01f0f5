package node

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// A node's address may pass to a node of another cluster, as containers' addresses do, and
// ids of stores and ranges are alike in all clusters. So every call that a node makes names
// its cluster under this key, and every node refuses a call that names another.
const callerClusterKey = "rangefeed-caller-cluster"

// SetCluster says how the node learns its cluster's id, which is 0 while it has none.
// A role calls it before it makes or serves any call.
func (n *Node) SetCluster(id func() uint64) { n.cluster = id }

// checkCluster refuses as if nothing listened here, so that the caller looks elsewhere.
func (n *Node) checkCluster(call *tap.Info) error {
	theirs := call.Header[callerClusterKey]
	// That call's greeting names the cluster, and control's refusal tells the operator what to do.
	if len(theirs) == 0 || call.FullMethodName == pb.Control_Attend_FullMethodName {
		return nil
	}
	if own := n.cluster(); own == 0 {
		return status.Error(codes.Unavailable, "this node has not joined a cluster yet")
	} else if theirs[0] != strconv.FormatUint(own, 10) {
		return status.Errorf(codes.Unavailable, "this node belongs to cluster %d, and the caller to another cluster (%.20s)", own, theirs[0])
	}
	return nil
}

// A clusterStamp implements credentials.PerRPCCredentials.
type clusterStamp struct{ node *Node }

func (s clusterStamp) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	stamp := map[string]string{}
	if id := s.node.cluster(); id != 0 {
		stamp[callerClusterKey] = strconv.FormatUint(id, 10)
	}
	return stamp, nil
}

func (clusterStamp) RequireTransportSecurity() bool { return false }
