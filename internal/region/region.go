// Package region describes ranges as TiKV's clients know them.
package region

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Of describes a range. Its bounds are memcomparable-encoded, as clients expect.
func Of(r *pb.Range) *metapb.Region {
	out := &metapb.Region{
		Id: r.Id, StartKey: bound(r.Start), EndKey: bound(r.End),
		RegionEpoch: &metapb.RegionEpoch{Version: r.Version, ConfVer: r.ConfVersion},
	}
	for _, id := range r.Voters {
		out.Peers = append(out.Peers, Peer(id))
	}
	for _, id := range r.Learners {
		learner := Peer(id)
		learner.Role = metapb.PeerRole_Learner
		out.Peers = append(out.Peers, learner)
	}
	return out
}

// Peer describes a replica that votes.
func Peer(replica uint64) *metapb.Peer {
	return &metapb.Peer{Id: replica, StoreId: pb.StoreOf(replica)}
}

func bound(key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return codec.EncodeBytes(nil, key)
}
