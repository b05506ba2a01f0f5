package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/rangefeed/rangefeed/proto/pb"
)

const (
	// suspectFor is how long a node that failed comes last in the choice.
	suspectFor = 10 * time.Second
	// surveyGrace is how long a survey that has enough waits for better.
	surveyGrace = 20 * time.Millisecond
	// behindBy is how far a node's checkpoint must trail for another to be better.
	behindBy = 500 * time.Millisecond
)

// A captureNode is one that has just answered.
type captureNode struct {
	address    string
	advertised string    // Its own address, which is another behind a proxy.
	shard      Partition // Of is at least 1.
	timeline   uint64
	checkpoint Timestamp
	suspect    bool
	near       bool // It is in Config.Zone.
	// joined may be far ahead of checkpoint, and so may any feed that does not wait for the stores.
	joined Timestamp
}

// cover picks, from nodes in order of preference, one for each shard that has
// keys of p. The shards are all of one count, so while that count is being
// changed the old set serves until the new one is whole. It returns nil if no
// set is whole.
//
// All are in the first node's timeline. A position is checked by only one shard, and
// any other might be a node of a restored copy, which has the same cluster id.
func cover(nodes []captureNode, p Partition) []captureNode {
	for _, first := range nodes {
		// A hash can leave i by n and j by m only if i and j agree by gcd(n, m).
		common := gcd(max(p.Of, 1), first.shard.Of)
		var picked []captureNode
		for _, n := range nodes {
			if n.timeline == nodes[0].timeline && n.shard.Of == first.shard.Of && n.shard.Index%common == p.Index%common &&
				!slices.ContainsFunc(picked, func(o captureNode) bool { return o.shard == n.shard }) {
				picked = append(picked, n)
			}
		}
		if len(picked) == int(first.shard.Of/common) {
			return picked
		}
	}
	return nil
}

func gcd(a, b uint32) uint32 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// sound returns the nodes that have not failed lately and are not behind.
func sound(nodes []captureNode) []captureNode {
	var newest Timestamp
	for _, n := range nodes {
		newest = max(newest, n.checkpoint)
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n captureNode) bool {
		return n.suspect || n.checkpoint < newest.Add(-behindBy)
	})
}

var (
	errShardMissing = errors.New("a capture shard has no node that answers")
	errOtherCluster = errors.New("the node is not of the cluster that answered first")
)

// route chooses the nodes from which to read keys. If whole is set there is one,
// which has to merge for itself.
func (c *Client) route(ctx context.Context, keys *pb.FeedKeys, silence time.Duration) (nodes []captureNode, whole bool, err error) {
	p := keys.GetPartition().Decode()
	all, err := c.survey(ctx, keys, silence, func(nodes []captureNode) bool { return cover(sound(nodes), p) != nil })
	if err != nil {
		return nil, false, err
	}
	good := sound(all)
	if nodes = cover(good, p); nodes != nil {
		return nodes, false, nil
	}
	all = append(good, all...)
	if nodes = cover(all, p); nodes != nil {
		return nodes, false, nil
	}
	if c.cfg.Route == RouteShards {
		return nil, false, &nodeError{"capture", errShardMissing}
	}
	return all[:1], true, nil
}

// survey asks every node that is known, or becomes known, to describe itself.
// It returns those that answer, best first, soon after they are enough. Nodes
// are chosen only on their own word, so a dead or paused one is never waited for
// while another will do.
func (c *Client) survey(ctx context.Context, keys *pb.FeedKeys, limit time.Duration, enough func([]captureNode) bool) ([]captureNode, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	type answer struct {
		address string
		node    captureNode
		err     error
	}
	var (
		answers  = make(chan answer)
		asked    = map[string]bool{}
		waiting  int
		nodes    []captureNode
		failure  error
		foreign  = map[string]bool{}
		restored *restoredError
		grace    *time.Timer
	)
	for {
		order := c.addresses()
		for _, address := range order {
			if !asked[address] && ctx.Err() == nil {
				asked[address] = true
				waiting++
				go func() {
					node, err := c.describe(ctx, address, keys)
					answers <- answer{address, node, err}
				}()
			}
		}
		if waiting == 0 {
			rank := func(n captureNode) int {
				if n.near {
					return slices.Index(order, n.address) - len(order)
				}
				return slices.Index(order, n.address)
			}
			slices.SortFunc(nodes, func(a, b captureNode) int { return rank(a) - rank(b) })
			break
		}
		a := <-answers
		waiting--
		if a.err != nil {
			foreign[a.address] = errors.As(a.err, &restored) || errors.Is(a.err, errOtherCluster)
			// One node's refusal is not final while another may yet answer.
			if _, retry := errors.AsType[*nodeError](failure); !retry {
				failure = a.err
			}
			continue
		}
		if nodes = append(nodes, a.node); grace == nil && enough(nodes) {
			grace = time.AfterFunc(surveyGrace, cancel)
		}
	}
	if grace != nil {
		grace.Stop()
	}
	switch {
	case len(nodes) > 0:
		return nodes, nil
	case !slices.ContainsFunc(c.cfg.Addresses, func(address string) bool { return !foreign[address] }):
		// If only some are, the cluster may be down and their addresses reused.
		if restored != nil {
			return nil, restored.dataLost()
		}
		return nil, &HistoryDivergedError{Message: "the position is from another history (every listed address now answers for another cluster " +
			"than the one that was being read). If that was restored from a backup of it, start again from the saved position, which is then checked. " +
			"If it is any other, and the right one, build what was built from the feed afresh, from a snapshot"}
	case failure != nil:
		return nil, failure
	}
	return nil, &nodeError{"capture", ctx.Err()}
}

func (c *Client) describe(ctx context.Context, address string, keys *pb.FeedKeys) (captureNode, error) {
	conn, err := c.conn(address)
	if err != nil {
		return captureNode{}, err
	}
	node, err := c.describeOver(ctx, conn, address, keys)
	if err == nil {
		c.trafficOf(address).advertised.Store(&node.advertised)
		c.trafficOf(address).shard.Store(&node.shard)
	}
	return node, err
}

func (c *Client) describeOver(ctx context.Context, conn *grpc.ClientConn, address string, keys *pb.FeedKeys) (captureNode, error) {
	reply, err := pb.NewFeedClient(conn).Describe(c.forCluster(ctx), &pb.FeedDescribeRequest{Keys: keys})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return captureNode{}, &nodeError{address, errSilent}
	}
	if err != nil {
		return captureNode{}, classify(address, err)
	}
	if err := c.meet(address, reply); err != nil {
		return captureNode{}, err
	}
	c.learn(reply.GetPeers())
	shard := reply.GetShard().Decode()
	if shard.Of = max(shard.Of, 1); shard.Index >= shard.Of {
		return captureNode{}, &nodeError{address, fmt.Errorf("the node claims shard %d/%d, which cannot exist", shard.Index, shard.Of)}
	}
	return captureNode{address, reply.GetAddress(), shard, reply.GetTimeline(), Timestamp(reply.GetCheckpoint()), c.suspect(address),
		c.cfg.Zone != "" && reply.GetZone() == c.cfg.Zone, Timestamp(reply.GetJoined())}, nil
}

// Shards returns one partition for each of capture's shards. Together they are
// every key, and a Reader of one talks to that shard alone.
func (c *Client) Shards(ctx context.Context) ([]Partition, error) {
	for retry := (retrier{client: c}); ; {
		nodes, _, err := c.route(ctx, nil, c.cfg.Silence)
		if err == nil {
			shards := make([]Partition, nodes[0].shard.Of)
			for i := range shards {
				shards[i] = Partition{Index: uint32(i), Of: uint32(len(shards))}
			}
			return shards, nil
		}
		if err := retry.failed(ctx, err); err != nil {
			return nil, err
		}
	}
}
