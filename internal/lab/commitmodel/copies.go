package commitmodel

import "math/bits"

// This file is a model of one epoch's log on three control disks, and of the successors that must agree where it ends.
// The epoch has one writer, so each copy is a prefix, and its length says all.

const controlNodes = 3

// A copyOfLog is one control node's.
type copyOfLog struct {
	length uint8
	sealed bool // It takes nothing more from the epoch's oracle.
	// doubted says that the node has restarted, and that the epoch's oracle has yet to bring it up to date.
	// Only the model knows whether it is behind, which is to say that its disk was old and has not been made good.
	doubted, behind bool
}

// A successor is an oracle that is ending the epoch.
type successor struct {
	read, copied uint8 // A bit for each node.
	whole        uint8 // How many were not doubted when they were read.
	end          uint8
}

type copiesState struct {
	nodes   [controlNodes]copyOfLog
	written uint8
	acked   [controlNodes]uint8
	heard   uint8 // Stores or capture have been told of so many batches.

	next      successor
	recorded  bool // In etcd.
	end       uint8
	answered  bool // Some successor has told a sealed part that the log ends at told.
	told      uint8
	disagreed bool
	left      Faults
}

type copies struct{ model }

func checkCopies(w World, rule Rule) Result {
	x := copies{model{World: w, without: rule}}
	return explore(copiesState{left: w.Faults}, x.steps, x.judge)
}

var nodeNames = [controlNodes]string{"node 0", "node 1", "node 2"}

func (x *copies) steps(s copiesState, add func(string, copiesState)) {
	if n := s; s.written < x.Batches {
		n.written++
		add("the oracle writes a batch", n)
	}
	for i, node := range s.nodes {
		move := func(what string, change func(n *copiesState, own *copyOfLog)) {
			n := s
			change(&n, &n.nodes[i])
			add(nodeNames[i]+" "+what, n)
		}
		x.restartSteps(&s, i, move)
		if !node.sealed && node.length < s.written {
			move("syncs a batch", func(n *copiesState, own *copyOfLog) {
				own.length++
				n.acked[i] = own.length
				n.heard = max(n.heard, x.durable(n.acked))
				for j := range n.acked { // Lower values can no longer matter, and would only multiply the states.
					n.acked[j] = max(n.acked[j], n.heard)
				}
			})
		}
		x.successorSteps(&s, i, move)
	}
	x.endingSteps(s, add)
}

// durable returns how many batches the oracle takes to be safe.
func (x *copies) durable(acked [controlNodes]uint8) uint8 {
	a, b, c := acked[0], acked[1], acked[2]
	if !x.follows(BatchNeedsTwoDisks) {
		return max(a, b, c)
	}
	return max(min(a, b), min(a, c), min(b, c))
}

func (x *copies) restartSteps(s *copiesState, i int, move func(string, func(*copiesState, *copyOfLog))) {
	node, doubts := s.nodes[i], x.follows(RestartedNodeCatchesUp)
	if !s.nodes[0].behind && !s.nodes[1].behind && !s.nodes[2].behind { // One disk at a time.
		for length := range node.length * min(s.left.OldDisks, 1) {
			move("restarts with an old disk", func(n *copiesState, own *copyOfLog) {
				n.left.OldDisks--
				own.length, own.doubted, own.behind = length, doubts, doubts // It learns of any later epoch from etcd.
			})
		}
	}
	if node.doubted && !node.sealed {
		move("copies all that the oracle has written", func(_ *copiesState, own *copyOfLog) {
			own.length, own.doubted, own.behind = s.written, false, false
		})
	}
	if node.behind && s.recorded && s.longest() >= s.end {
		move("copies the log up to its recorded end", func(_ *copiesState, own *copyOfLog) { own.length, own.behind = max(own.length, s.end), false })
	}
}

// hasRead reports whether a successor takes itself to know the end.
func (x *copies) hasRead(next successor) bool {
	switch read := bits.OnesCount8(next.read); {
	case read == controlNodes, next.whole == 2:
		return true
	case read == 2:
		return !x.follows(UncertainEndWaits) // It has given up on the third.
	}
	return next.read != 0 && !x.follows(SuccessorReadsTwo)
}

func (x *copies) successorSteps(s *copiesState, i int, move func(string, func(*copiesState, *copyOfLog))) {
	switch bit := uint8(1) << i; {
	case !x.hasRead(s.next) && s.next.read&bit == 0:
		move("tells the successor its length", func(n *copiesState, own *copyOfLog) {
			own.sealed = own.sealed || x.follows(SuccessorSeals)
			if n.next.read, n.next.end = s.next.read|bit, max(s.next.end, own.length); !own.doubted {
				n.next.whole++
			}
		})
	case x.hasRead(s.next) && s.longest() >= s.next.end:
		move("takes the longest tail", func(n *copiesState, own *copyOfLog) {
			own.length, n.next.copied = max(own.length, s.next.end), s.next.copied|bit
		})
	}
}

func (x *copies) endingSteps(s copiesState, add func(string, copiesState)) {
	if n := s; s.left.Successors > 0 && s.next.read != 0 {
		n.left.Successors--
		n.next = successor{}
		add("the successor is replaced", n)
	}
	if n := s; x.hasRead(s.next) && (bits.OnesCount8(s.next.copied) >= 2 || !x.follows(TailIsCopiedToTwo)) {
		if !s.recorded {
			n.end, n.recorded = s.next.end, x.follows(EndIsRecorded)
		}
		n.answered, n.told, n.disagreed = true, n.end, s.answered && s.told != n.end
		add("the successor ends the epoch, and answers sealed parts", n)
	}
}

func (s *copiesState) longest() uint8 {
	return max(s.nodes[0].length, s.nodes[1].length, s.nodes[2].length)
}

func (x *copies) judge(s copiesState, r *Result) Promise {
	switch {
	case s.disagreed || s.answered && s.heard > s.told:
		return OneDecision
	case s.longest() < max(s.heard, s.told):
		return DecisionsLast
	case s.answered && s.told > 0:
		r.Committed++
	case s.answered:
		r.Aborted++
	}
	return ""
}
