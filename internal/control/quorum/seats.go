package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/sleep"
	"github.com/rangefeed/rangefeed/proto/pb"
)

// A control node is replaced at a new peer address in two steps. First the others record a move in etcd, and each saves
// it in its identity. From then on they take the new address for that of their peer. A node that starts there with an empty
// directory then rejoins just as it would have at the old address, and only that changes etcd's members.

// A move gives a control node's place to another peer address.
type move struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// seats are the peer addresses of the control nodes. They are replaced as a whole, and never modified.
type seats struct {
	peers  []string // Sorted.
	others []string // Without this node's. Each keeps its index through a move.
	moves  []move   // All since the cluster was founded, oldest first.
}

func (q *Quorum) peers() []string  { return q.seats.Load().peers }
func (q *Quorum) others() []string { return q.seats.Load().others }

// applyTo returns a list of addresses as it is after the move.
func (m move) applyTo(addresses []string) []string {
	addresses = slices.Clone(addresses)
	if i := slices.Index(addresses, m.From); i >= 0 {
		addresses[i] = m.To
	}
	return addresses
}

// peerLists returns the present list of peers and then each earlier one. The last is that of the founders.
func peerLists(peers []string, moves []move) [][]string {
	lists := [][]string{peers}
	for _, m := range slices.Backward(moves) {
		peers = move{From: m.To, To: m.From}.applyTo(peers)
		slices.Sort(peers)
		lists = append(lists, peers)
	}
	return lists
}

func (q *Quorum) peerLists() [][]string {
	s := q.seats.Load()
	return peerLists(s.peers, s.moves)
}

// after returns the seats once the cluster has made the given moves, which begin with those that it knows.
func (s seats) after(moves []move) *seats {
	for _, m := range moves[len(s.moves):] {
		s.peers, s.others = m.applyTo(s.peers), m.applyTo(s.others)
		slices.Sort(s.peers)
	}
	s.moves = moves
	return &s
}

// seat sets the seats from a list that has this node's address.
func (q *Quorum) seat(peers []string, moves []move) {
	q.seats.Store(&seats{peers, slices.DeleteFunc(slices.Clone(peers), func(p string) bool { return p == q.self }), moves})
}

// followMoves saves any move that etcd or a peer shows, and only then acts on it. It is for the goroutine that may call save.
func (q *Quorum) followMoves() error {
	known := q.seats.Load()
	var moves []move
	for _, m := range q.moves.Local().Moves {
		moves = append(moves, move{m.From, m.To})
	}
	q.mu.Lock()
	if len(q.heardMoves) > len(moves) {
		moves = q.heardMoves
	}
	q.mu.Unlock()
	if len(moves) <= len(known.moves) || !slices.Equal(moves[:len(known.moves)], known.moves) {
		return nil
	}
	next := known.after(moves)
	if !slices.Contains(next.peers, q.self) {
		return fmt.Errorf("this control node has been replaced, and the cluster's peers are now %v: do not start it again", next.peers)
	}
	if err := q.save(func(id *identity) { id.Peers, id.Moves = next.peers, moves }); err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.seats.Store(next)
	for _, m := range moves[len(known.moves):] {
		delete(q.heard, m.From)
	}
	q.cfg.Log.Warn("a control node has a new peer address", "peers", next.peers)
	return nil
}

// checkGivenPeers accepts a command line that is newer than the disk, if a peer shows the replacements that lead to it.
func (q *Quorum) checkGivenPeers() error {
	leadsToGiven := func(peers []string, moves []move) bool {
		return slices.ContainsFunc(peerLists(peers, moves), func(list []string) bool { return slices.Equal(list, q.cfg.Peers) })
	}
	if known := q.seats.Load(); leadsToGiven(known.peers, known.moves) || slices.ContainsFunc(q.askAll(context.Background()), func(h hello) bool {
		return slices.Equal(h.Founders, q.disk.Founders) && leadsToGiven(h.Peers, h.Moves)
	}) {
		return nil
	}
	return q.errOtherPeers(q.peers())
}

// learnMoves is for a node that is about to join with the present peers. It needs the earlier ones to recognize etcd's data.
func (q *Quorum) learnMoves(peer string) {
	next := *q.seats.Load()
	next.moves = q.hearing(peer).Moves
	q.seats.Store(&next)
}

// Replace gives the place of the control node at one peer address, which must be down, to another address.
// It returns the new list of peers once the other nodes have saved that. It may be repeated.
func (q *Quorum) Replace(ctx context.Context, from, to string) ([]string, error) {
	known := q.seats.Load()
	if n := len(known.moves); n == 0 || known.moves[n-1] != (move{from, to}) {
		if err := q.checkMove(ctx, move{from, to}); err != nil {
			return nil, err
		}
		err := q.moves.Update(ctx, func(r *pb.PeerMovesRecord) error {
			if len(r.Moves) == n {
				r.Moves = append(r.Moves, &pb.PeerMovesRecord_Move{From: from, To: to})
			}
			if len(r.Moves) != n+1 || r.Moves[n].From != from || r.Moves[n].To != to {
				return errors.New("another replacement is under way: try again")
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	unaware := func(peer string) bool { return peer != to && !slices.Contains(q.hearing(peer).Peers, to) }
	for slices.ContainsFunc(q.others(), unaware) {
		if !sleep.For(ctx, retryPause) {
			return nil, errors.New("the other control nodes have yet to save the new address: run this again")
		}
	}
	return q.peers(), nil
}

func (q *Quorum) checkMove(ctx context.Context, m move) error {
	switch {
	case q.Size() == 1:
		return httpapi.Conflict("a lone control node has no peer address: move its directory, and start it with another --listen")
	case !slices.Contains(q.peers(), m.From):
		return httpapi.Conflict("%s is not among the peer addresses, which are %v", m.From, q.peers())
	case slices.Contains(q.peers(), m.To):
		return httpapi.Conflict("%s is already among the peer addresses, which are %v", m.To, q.peers())
	}
	answers := append(slices.DeleteFunc(q.askAll(ctx), q.hello().isStrangerTo), q.hello())
	for _, peer := range q.peers() {
		i := slices.IndexFunc(answers, func(h hello) bool { return h.Peer == peer })
		if peer == m.From && i >= 0 {
			return httpapi.Conflict("the control node at peer address %s is running: stop it first", peer)
		} else if peer != m.From && (i < 0 || !answers[i].Serving) {
			return httpapi.Conflict("the control node at peer address %s is not serving, and only one may be replaced at a time: start it first. "+
				"If it has restarted and waits for %s, start a node with an empty directory there, or else see `rangefeed recover control --help`", peer, m.From)
		}
	}
	return nil
}

// predecessorOf returns the member that a node at a peer address replaces, or 0. That is at the same address, or at one that is no longer a peer's.
func (q *Quorum) predecessorOf(s *etcdserver.EtcdServer, peer string) uint64 {
	moves := q.seats.Load().moves
	for i := len(moves) - 1; i >= 0 && memberAt(s, peer) == 0; i-- {
		if moves[i].To == peer && !slices.Contains(q.peers(), moves[i].From) {
			peer = moves[i].From
		}
	}
	return memberAt(s, peer)
}
