// Package region describes ranges as TiKV's clients know them.
//
// A store's address may pass to a store of another cluster, or of a restored copy of this one. Not all
// clients name their cluster, and a copy has the same id. But all repeat the id of the peer that they mean.
// So that id names the cluster's current timeline, and a store refuses any other.
package region

import (
	"fmt"
	"math"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/rangefeed/rangefeed/proto/pb"
)

// Of describes a range. Its bounds are memcomparable-encoded, as clients expect.
// Clients keep the peers and the bounds that they know unless the epoch has risen, so both its parts rise with the timeline.
// After a restore a range's own version may be lower, or stand for other bounds.
func Of(r *pb.Range, timeline uint64) *metapb.Region {
	out := &metapb.Region{
		Id: r.Id, StartKey: bound(r.Start), EndKey: bound(r.End),
		RegionEpoch: &metapb.RegionEpoch{Version: era(timeline) + r.Version, ConfVer: era(timeline) + r.ConfVersion},
	}
	for _, id := range r.Voters {
		out.Peers = append(out.Peers, Peer(pb.StoreOf(id), timeline))
	}
	for _, id := range r.Learners {
		learner := Peer(pb.StoreOf(id), timeline)
		learner.Role = metapb.PeerRole_Learner
		out.Peers = append(out.Peers, learner)
	}
	return out
}

// versionBits are those of an epoch that are left for the range's own versions.
const versionBits = 30

func era(timeline uint64) uint64 { return timeline >> 32 << versionBits }

// Version returns the range's own version in an epoch.
func Version(epoch *metapb.RegionEpoch) uint64 { return epoch.GetVersion() & (1<<versionBits - 1) }

// Era returns the part of an epoch that stands for its timeline, and rises with that. It is zero if the epoch names none.
func Era(epoch *metapb.RegionEpoch) uint64 { return epoch.GetVersion() - Version(epoch) }

// Outdated reports whether an epoch was described in another timeline. One that names none is not.
func Outdated(epoch *metapb.RegionEpoch, timeline uint64) bool {
	described := Era(epoch)
	return described != 0 && described != era(timeline)
}

// Peer describes a replica that votes, on a store.
func Peer(store, timeline uint64) *metapb.Peer {
	return &metapb.Peer{Id: PeerID(store, timeline), StoreId: store}
}

// PeerID returns the id of all of a store's replicas during a timeline. It is positive in Java too.
func PeerID(store, timeline uint64) uint64 { return (timeline + store*peerStride) & math.MaxInt64 }

// peerStride is odd and far from any small number, so that stores' ids do not make up for a difference in timelines.
const peerStride = 0x9e3779b97f4a7c15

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
