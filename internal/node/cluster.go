package node

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/rangefeed/rangefeed/internal/version"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A node's address may pass to a node of another cluster, as containers' addresses do, and
// ids of stores and ranges are alike in all clusters. So every call that a node makes names
// its cluster under this key, and every node refuses a call that names another.
const callerClusterKey = "rangefeed-caller-cluster"

// SetCluster says how the node learns its cluster's id, which is 0 while it has none.
// A role calls it before it makes or serves any call.
func (n *Node) SetCluster(id func() uint64) { n.cluster = id }

// A copy of a cluster that was not noticed has the same id, but begins a timeline of its own.
// So calls also carry a Stamp, under this key.
const callerStampKey = "rangefeed-caller-timeline"

// A Stamp is the latest timeline that a node has heard of, and that timeline's mark.
type Stamp struct{ Timeline, Mark uint64 }

const stampFormat = "%x-%x"

// SetTimeline says how the node learns its own stamp, and which callers' stamps it admits.
// A role that calls it does so before it makes or serves any call.
func (n *Node) SetTimeline(own func() Stamp, admits func(Stamp) bool) {
	n.stamp, n.admits = own, admits
}

// checkCluster refuses as if nothing listened here, so that the caller looks elsewhere.
func (n *Node) checkCluster(call *tap.Info) error {
	theirs := call.Header[callerClusterKey]
	// That call's greeting names the cluster, and control's refusal tells the operator what to do. An offer is meant for a control of another cluster.
	if len(theirs) == 0 || call.FullMethodName == pb.Control_Attend_FullMethodName || call.FullMethodName == pb.ControlRecovery_Offer_FullMethodName {
		return nil
	}
	if own := n.cluster(); own == 0 {
		return status.Error(codes.Unavailable, "this node has not joined a cluster yet")
	} else if theirs[0] != strconv.FormatUint(own, 10) {
		return status.Errorf(codes.Unavailable, "this node belongs to cluster %d, and the caller to another cluster (%.20s)", own, theirs[0])
	}
	if stamps := call.Header[callerStampKey]; len(stamps) > 0 && n.admits != nil {
		var stamp Stamp
		if _, err := fmt.Sscanf(stamps[0], stampFormat, &stamp.Timeline, &stamp.Mark); err != nil || !n.admits(stamp) {
			return status.Error(codes.Unavailable, "this node and the caller are in different timelines: one has yet to hear from control, or belongs to a restored copy of the cluster")
		}
	}
	return nil
}

// A clusterStamp implements credentials.PerRPCCredentials.
type clusterStamp struct{ node *Node }

func (s clusterStamp) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	stamp := map[string]string{version.Header: s.node.Version.Handshake().String()}
	if id := s.node.cluster(); id != 0 {
		stamp[callerClusterKey] = strconv.FormatUint(id, 10)
	}
	if s.node.stamp != nil {
		own := s.node.stamp()
		stamp[callerStampKey] = fmt.Sprintf(stampFormat, own.Timeline, own.Mark)
	}
	return stamp, nil
}

func (clusterStamp) RequireTransportSecurity() bool { return false }
