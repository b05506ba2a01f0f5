// Package region describes ranges as TiKV's clients know them.
package region

import (
	"fmt"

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

// Key decodes a key that a client looks up. It ignores what follows the key.
func Key(encoded []byte) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	_, key, err := codec.DecodeBytes(encoded, nil)
	if err != nil {
		return nil, fmt.Errorf("key %.40q is not in the encoding of TiKV's transaction clients; its raw API is not served", encoded)
	}
	return key, nil
}
