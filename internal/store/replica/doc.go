// Package replica is a store as a step machine: requests, frames from peers,
// fences and ticks go in; writes, frames, changes and watermarks come out.
//
// One [Host] holds all of a store's replicas. Its caller works in turns: feed in whatever
// has arrived (inputs.go), then call [Host.Flush], which handles each replica that has
// news and yields one sync and one frame for each peer, however many ranges were
// busy. A range with nothing to do costs no message, timer or work.
//
// A fence is a timestamp that the store has just taken from the oracle, and tries to
// close. The horizon is the GC safe point. A step is one order from control's placement.
//
// # How a commit reaches the feed
//
// A transaction's prewrite, which takes locks, and its commit, which turns them into versions, both go this way:
//
//  1. [scheduler.run] finds the request's range, and waits for any latch on its keys.
//     [scheduler.evaluate] turns the command into effects, and [scheduler.proposeEffects] proposes those.
//     A command that needs old versions is first parked by [scheduler.awaitLookup], since the loop never reads the engine.
//     Raft gets all of a range's writes of one turn together.
//  2. [driver.handleReady] adds the entry to the journal and queues it for the followers.
//     The turn ends with [storage.sync], and with a frame for each peer.
//  3. On a follower, [driver.followSteadily] appends the entry, or leaves that to Raft. Its acknowledgement
//     waits in [storage.hold] until the follower's sync has ended.
//  4. Once a quorum has it, [applier.applyEffects] changes the locks and writes the versions.
//     On the leader, it gives each committed change to Observer.Commit. Behind that is package
//     publisher, which streams the changes and watermarks to the capture nodes.
//  5. [driver.deliverResults] then has [scheduler.finishRequest] release the latches and answer the client.
//  6. With each fence, [watermarks.resolve] probes the peers. When their echoes confirm that this store
//     still leads, Observer.Watermark tells the feed that it has every commit up to some timestamp.
//     A lock that holds that back for long has its transaction pushed, by [pushes.tick].
//
// The part of a sequenced commit takes its locks in the same way. In step 5 it goes to package parts, which votes for it.
// When its stamp comes, [scheduler.concludeParts] queues its commit, and only that answers the client.
//
// # How a leader is replaced
//
//  1. [elections.watchPeers] suspects a store that has stopped echoing probes, and each
//     replica that followed a leader there forgets it.
//  2. [roles.awaitLeader] gives a range's voters different times, at which [elections.campaign]
//     starts Raft's pre-vote. The others answer through [elections.hearCandidate]. After a
//     restart, the [rejoiner] keeps a replica out of all this until it knows what it may have forgotten.
//  3. [roles.followRole] sees Raft's result. Each follower withdraws its support from the old
//     term and grants it to the new one, so the old leader can confirm no more reads or watermarks.
//  4. When [applier.apply] reaches the first entry of the new term, every earlier commit has been
//     applied. [roles.serve] then starts to resolve the range and tells control, and parked requests run.
//
// A store that is stopping or slow does not wait for that: see [handover].
//
// # Where Raft is drained
//
// To hand Raft a message or a proposal only marks the replica as dirty. Its term, role and
// log change, and its entries are applied, when the [driver] drains it. That happens at these points only:
//
//   - In [Host.Flush], before and after the requests run, and before each of the three phases of [Host.Tick].
//   - Before a rare input: a method of inputs.go that begins with [driver.drain], the frame of
//     a peer that has been away, or a message that is not [routine].
//   - In [driver.stepNow], for one replica, when a message's effect is needed at once. That method lists the cases.
//
// Messages and writes wait in the replica's [group] until something calls [replica.raft], so whoever reads Raft's
// state sees their effect. Acknowledgements that can commit nothing wait there too, and leave the replica clean (acks.go).
//
// # Invariants
//
//   - Raft's acknowledgements and votes leave only after the sync that covers them.
//   - At the end of a turn, every entry known to be committed has been applied.
//   - The spans of the replicas that have data do not overlap.
//   - A request is refused only if it has had no effect and never will.
//
// The package has no goroutines, locks, clock or randomness, and does not depend
// on the order of maps. It is not safe for concurrent use.
package replica
