package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/rangefeed/rangefeed/internal/sequence"
	"github.com/rangefeed/rangefeed/internal/store/txn"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// A partsRig has two ranges, cut at "m" and led by stores 1 and 2. The test plays the oracle's end of each session.
type partsRig struct {
	*rig
	left, right *node
	lines       map[*node]*line
}

// A line is one session.
type line struct {
	votes     []sequence.Vote
	floor     timestamp.TS // Of the latest votes.
	closed    bool
	questions []sequence.Name
}

func (l *line) Close() { l.closed = true }

func (l *line) Send(m *sequence.Up) {
	l.questions = append(l.questions, m.Questions...)
	if len(m.Votes) > 0 {
		l.votes, l.floor = append(l.votes, m.Votes...), m.Floor
	}
}

func newPartsRig(t *testing.T) *partsRig {
	t.Parallel()
	c := &partsRig{rig: newRig(t, 3), lines: map[*node]*line{}}
	c.split("m")
	c.lead("z", 2)
	c.left, c.right = c.nodes[1], c.nodes[2]
	for _, n := range c.running() {
		c.dial(n)
	}
	return c
}

func (c *partsRig) dial(n *node) {
	c.lines[n] = &line{}
	n.host.OpenSession(c.lines[n])
}

func (c *partsRig) hangUp(n *node) { n.host.CloseSession(c.lines[n]) }

// runInSession is run with a fence in every session at every tick.
func (c *partsRig) runInSession(d time.Duration) {
	for ; d > 0; d -= TickInterval {
		for _, n := range c.running() {
			n.host.Sequenced(c.lines[n], &sequence.Down{Fence: c.now()})
		}
		c.run(TickInterval)
	}
}

// A partsTxn has one part for each of some strings, in which each letter is a key.
type partsTxn struct {
	*partsRig
	start  timestamp.TS
	readAt uint64
	parts  []string
}

func (c *partsRig) inParts(parts ...string) *partsTxn {
	return &partsTxn{partsRig: c, start: c.now(), parts: parts}
}

func (c *partsRig) blind(parts ...string) *partsTxn {
	t := c.inParts(parts...)
	t.readAt = sequence.Blind
	return t
}

func (t *partsTxn) request(anchor, keys string) txn.Command {
	req := &kvrpcpb.PrewriteRequest{MaxCommitTs: sequence.Marker, StartVersion: uint64(t.start), ForUpdateTs: t.readAt, PrimaryLock: []byte(anchor)}
	for _, part := range t.parts {
		req.Secondaries = append(req.Secondaries, []byte(part[:1]))
	}
	for _, key := range strings.Split(keys, "") {
		req.Mutations = append(req.Mutations, &kvrpcpb.Mutation{Key: []byte(key), Value: []byte(t.start.String())})
	}
	return txn.Prepare(req)
}

func (t *partsTxn) part(i int) txn.Command   { return t.request(t.parts[i][:1], t.parts[i]) }
func (t *partsTxn) cancel(i int) txn.Command { return t.request(t.parts[i][:1], "") }

// ticket returns that of a store's vote for a part, or -1.
func (t *partsTxn) ticket(n *node, i int) int {
	return slices.IndexFunc(t.lines[n].votes, func(v sequence.Vote) bool { return v.Start == t.start && int(v.Index) == i && !v.Against })
}

// vote sends a part, and waits for its vote.
func (t *partsTxn) vote(i int) *answer {
	t.Helper()
	n := t.leader(t.parts[i][:1])
	a := n.submit(t.part(i))
	t.until("the part votes", func() bool { return t.ticket(n, i) >= 0 })
	return a
}

// stamp answers a store's vote for a part. With zero, it drops the vote.
func (t *partsTxn) stamp(n *node, i int, commit timestamp.TS) {
	n.host.Sequenced(t.lines[n], &sequence.Down{Answers: []sequence.Answer{{Ticket: uint64(t.ticket(n, i)), Commit: commit}}})
}

func (c *partsRig) replyTo(a *answer) *kvrpcpb.PrewriteResponse {
	c.Helper()
	c.until("the part is answered", func() bool { return a.done })
	c.must(a.err)
	return a.reply.(*kvrpcpb.PrewriteResponse)
}

// expectOutcome demands that a part is told of a commit, or with zero of a drop.
func (c *partsRig) expectOutcome(a *answer, commit timestamp.TS) {
	c.Helper()
	if reply := c.replyTo(a); reply.OnePcCommitTs != uint64(commit) || commit == 0 && reply.Errors[0].Retryable != sequence.Dropped {
		c.Fatalf("the part was told %v, want the outcome %d", reply, commit)
	}
}

// expectEnd waits until no lock is left, and demands that all the keys, or with zero none, were committed at commit.
func (c *partsRig) expectEnd(keys string, commit timestamp.TS) {
	c.Helper()
	c.until("no lock is left", func() bool {
		return !slices.ContainsFunc(c.running(), func(n *node) bool { return n.host.Stats().Locks.Keys > 0 })
	})
	for _, key := range strings.Split(keys, "") {
		absentAt := func(ts timestamp.TS) bool { return c.call(get(key, ts)).(*kvrpcpb.GetResponse).NotFound }
		if commit == 0 && !absentAt(c.now()) || commit != 0 && (absentAt(commit) || !absentAt(commit-1)) {
			c.Fatalf("%s has versions and markers at %v, want the outcome %d", key, c.leader(key).versions(key), commit)
		}
	}
}
