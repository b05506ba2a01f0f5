# Splits without elections, and merges as two-phase commit

## Splits

**Problem.** A split makes a new Raft group, which would normally hold an election: two rounds and two fsyncs
during which its keys have no leader, its feed no subscription, and its writers a backoff. At 5,000 splits a
minute some range is always in that state, and the checkpoint is the minimum over all of them.

**Choice.** Every replica of a new range begins in term 6 having voted for nobody that exists, so no election
can be won in that term. The store that proposed the split takes term 6 for itself, but only if it applies the
split while still the leader that proposed it. A restart ends that leadership, so it cannot happen twice.
The new range serves, resolves and publishes in the same turn. Any other replica campaigns for term 7 if it
hears nothing.

## Merges

**Problem.** The right range must stop for good before the left takes its keys, on every store, and must be
able to start again if the merge is called off. While it is stopped it holds the checkpoint.

**Options considered.**

1. *Freeze the right, and let the left's merge entry carry the right's last entries*, as TiKV does. A replica
   must then apply another range's log in the middle of its own.
2. *Freeze the right, and thaw it when the left's epoch is seen to have moved on.* This was our first design.
   It fails on paper: after a merge and a new split at the same key, the left looks as if the merge had been
   called off, and two lingering replicas of the right could thaw a range that no longer exists. Recording
   absorbed ranges in the left fixes that, but not the case where the left moves away before the right has thawed.
3. *An intent in the left range, as the record of a two-phase commit.* Begin, freeze, then commit, or abort,
   thaw and end. While the intent stands neither range can split or move, so each leader can read the other
   range's state from its own store. The left commits only when every store has said that it has both the
   intent and the freeze on disk.

We built the third. It has six kinds of entry and no special case in applying them. It needs all three
replicas up, and gives up after 300 ms, which bounds what a failed merge costs the checkpoint.
That later proved too short where every store is slow: see [bugs/merges-on-slow-stores.md](bugs/merges-on-slow-stores.md).
