package quorum

import (
	"fmt"
	"slices"
)

// A state is what a node knows of its own disk.
type state string

const (
	blank  state = "empty"
	intact state = "intact"
	behind state = "behind"
)

// A hello is what a node tells any peer that asks.
type hello struct {
	Format   int            `json:"format"`
	Peer     string         `json:"peer"`
	Address  string         `json:"address"`
	State    state          `json:"state"`
	Nonce    uint64         `json:"nonce"`
	Founders []uint64       `json:"founders"`
	Age      age            `json:"age"`
	Seen     map[string]age `json:"seen"`
	Log      logEnd         `json:"log"`
	// Started says that the node is running etcd, or is about to.
	Started bool `json:"started"`
	// Term is etcd's, and 0 if the node knows of no leader.
	Term       uint64 `json:"term"`
	UnixMicros int64  `json:"unix_micros"`
}

type action int

const (
	wait     action = iota
	found           // Start etcd as a founder.
	resume          // Start etcd on the disk as it is.
	passOn          // Have the peer change leaders, then decide again.
	rejoin          // Have the peer replace this member, and start from nothing.
	stranger        // The directory belongs to another cluster.
)

type decision struct {
	action   action
	why      string
	peer     string
	founders []uint64
	// behind says that a peer has shown the disk to be set back.
	behind bool
}

// decide says how a node that is not running etcd goes on. It is given the
// hellos of those of its size-1 peers that answered, and the highest term in the
// first hellos that it had.
func decide(me hello, size int, peers []hello, firstTerm uint64) decision {
	var cluster []hello // The peers that belong to this node's cluster, or would take it in.
	intactPeers, strangers := 0, 0
	for _, p := range peers {
		switch {
		case len(p.Founders) == 0:
		case len(me.Founders) > 0 && !slices.Equal(p.Founders, me.Founders):
			strangers++
		default:
			cluster = append(cluster, p)
			if p.State == intact {
				intactPeers++
			}
			if me.State != behind && me.Age.before(p.Seen[me.Peer]) {
				me.State = behind
			}
		}
	}
	d := decision{behind: me.State == behind}
	leader := slices.IndexFunc(cluster, func(p hello) bool { return p.Term > 0 })
	founder := slices.IndexFunc(append(cluster, me), func(p hello) bool { return slices.Contains(p.Founders, me.Nonce) })
	started := slices.DeleteFunc(slices.Clone(cluster), func(p hello) bool { return !p.Started })
	lost := len(peers) - intactPeers - strangers
	switch {
	case 2*strangers > size:
		d.action = stranger
	case me.State == blank && founder >= 0:
		d.action, d.founders = found, append(cluster, me)[founder].Founders
	case me.State == blank && len(peers) == size-1 && !slices.ContainsFunc(peers, func(p hello) bool { return p.State != blank || len(p.Founders) > 0 }):
		d.action, d.founders = found, []uint64{me.Nonce}
		for _, p := range peers {
			d.founders = append(d.founders, p.Nonce)
		}
		slices.Sort(d.founders)
	case me.State != intact && leader >= 0:
		d.action, d.peer, d.founders = rejoin, cluster[leader].Peer, cluster[leader].Founders
		d.why = fmt.Sprintf("its disk is %s, so it is rejoining as a new member", me.State)
	case me.State == blank && len(cluster) == 0 && len(peers) < size-1:
		d.why = fmt.Sprintf("its disk is empty, and it waits for all %d control nodes before founding a cluster; %d have answered", size, len(peers)+1)
	case me.State != intact && 2*(lost+1) > size:
		d.why = majorityLost
	case me.State != intact:
		d.why = fmt.Sprintf("its disk is %s, and it can rejoin only once the other control nodes have a quorum", me.State)
	case leader >= 0 && outvoted(me, started, size):
		d.action, d.peer, d.founders = rejoin, cluster[leader].Peer, cluster[leader].Founders
		d.why = "the other control nodes have gone on from older disks, so it is rejoining as a new member"
	case leader < 0 && unsafeElection(me, cluster, size):
		d.why = "the control nodes' disks are from different moments, so it waits for the others to elect a leader"
	case leader >= 0 && cluster[leader].Term <= firstTerm:
		d.action, d.peer, d.why = passOn, cluster[leader].Peer, "it waits for the other control nodes to change leader"
	case 2*(len(cluster)+1) > size:
		d.action = resume
	case 2*lost > size:
		d.why = majorityLost
	default:
		d.why = "it waits for another control node of its cluster"
	}
	return d
}

const majorityLost = "a majority of the control nodes' disks are empty or behind, and serving could break promises already made; restore their latest disks"
