// Package control is the role that the others lean on: it hands out timestamps,
// knows where ranges are, decides where they should be, and sets the horizon.
//
// Every control node hears from every store and answers every call. One of them,
// the oracle, also has the duties: placement, raising the horizon, and recording
// the stores' counters. This package is the shell around the ones below it.
//
// # Flags
//
// Control hands out timestamps, knows where ranges are, decides where they should be, and sets the garbage-collection
// horizon. Run one node, or three. Every node hears from every store and answers every call. One of them, the oracle, also
// runs placement and writes the horizon.
//
//   - Flag: --peers, --peer-listen, --peer-advertise. Default: none. Meaning: All nodes' peer addresses, and this one's.
//     Only "control replace" changes one.
//   - Flag: --gc-ttl. Default: 4h. Meaning: How long history is kept.
//   - Flag: --max-hold. Default: 72h. Meaning: How old a named consumer's checkpoint may be and still hold history.
//   - Flag: --repair-after. Default: 20s to 5m. Meaning: How long a store may be heard by no node, or be cut off from all
//     its peers, before its replicas are replaced. By default that is a second for each 16 MiB of its ranges, within those
//     bounds, so that a large store can reboot without being rebuilt.
//   - Flag: --commit. Default: sequenced. Meaning: The protocol that our own writers are told to use: sequenced or
//     two-phase.
//   - Flag: --max-range-size. Default: 640MiB. Meaning: A larger range is split.
//   - Flag: --max-range-rate. Default: 2500. Meaning: So is one that serves more requests a second for 10 s.
//   - Flag: --merge-after. Default: 5m. Meaning: How long small neighbours must be unchanged and quiet before they merge.
//
// Give all three nodes the same values: whichever is the oracle applies its own. A node logs a warning if a peer's --gc-ttl
// or --max-hold differs.
//
// # What is stored
//
// Control keeps a few records in an embedded etcd:
//
//   - the oracle's state, and the timelines;
//   - the roster of stores, with each one's count of synced writes;
//   - the horizon, the consumers' holds, and the sinks' reports and discards;
//   - the permits, the changes of control's addresses, and the state of a restore or a standby;
//   - the reserved range ids, the ranges that were recently placed by hand, and some of the ranges whose stores are all
//     down.
//
// Each record is replaced whole, by compare-and-swap, at up to 4 MiB/s from each node. Old values are dropped every 2 s.
//
// Beside etcd, each node keeps the last few seconds of the log of decisions, unless that is off.
//
// The directory of ranges is not stored. Each store reports the ranges that it leads to all three nodes, in full on
// connecting and then as changes, so a failover rebuilds nothing. A store also lists up to 256 ranges for which it knows of
// no leader. Those serve only to say what holds a checkpoint.
//
// # Timelines
//
// A timeline is a stretch of the cluster's life in which no restore can have happened unnoticed. A new one begins whenever
// control cannot rule out that disks were set back:
//
//   - All control nodes have been down together, so that the node which claims an epoch has heard no oracle since it
//     started.
//   - A store rejoins or is given up, and one of its ranges has no quorum that stayed up. All copies of a commit may then
//     have been set back by too little for control to notice. A peer that has restarted, and has yet to hear or catch up
//     from this store, has not stayed up. To find out, control makes a returning store wait until its peers have reported
//     again, which takes up to 400 ms, or 1.5 s if one is behind.
//
// A restart of all stores begins one timeline. A failover or a rolling restart normally begins none.
//
// Each timeline has an id that is half random, its first timestamp, the oracle's mark, and a settled timestamp, about three
// seconds old. Any disks that control admits hold every commit up to the settled timestamp, because it had been resolved
// before the stores' recorded counts of writes were taken. It rises only while the oracle hears those counts from a quorum
// of every range, and from each running voter without which no quorum has that range's commits. A voter that has died is not
// awaited. Control records how far the settled commits rest on counted writes alone, and "store accept-copy" trusts no
// position beyond that. Capture uses all this to refuse a position (journal/one-history.md) that a restored cluster does not
// hold.
//
// When a timeline begins:
//
//   - Control forgets all ranges, and the stores report them again. The roster records which timeline each store has been
//     told of, so all control nodes decide alike.
//   - Stores answer only the stores, control nodes and clients that name the new timeline. That keeps a copy that was not
//     noticed apart from its original, whose cluster id it shares.
//   - Clients look each range up again. They name the timeline without knowing it, since it is part of the id of the peer
//     that they ask.
//   - A transaction that began earlier takes no more locks.
//   - Feeds merge only shards that are in the same timeline.
//
// Control keeps the last 64 timelines, and up to 1,024 that reach above the horizon. Beyond that it forgets the shortest.
//
// # Broken links
//
// One broken link, between two nodes or two racks and in one direction or both, stops the feed for some seconds and no
// longer. docs/guarantees.md says what layout that needs.
//
// What is out of touch, and what control does:
//
//   - A shard's best capture node, and some stores: It orders those stores to hand over their leaders. A capture node that
//     misses half of the stores, in more than one rack, is ignored. While it still connects to more stores, the hand-overs
//     stay within the budget for leader moves.
//   - The oracle, and a store or capture node that a peer hears: That peer vouches for the store, and gives the order above
//     in the oracle's place. The oracle stops balancing, and after four seconds passes its place to that peer.
//   - The same, and the oracle stays: The peer also takes the leaders from the stores that the oracle misses, if those are a
//     third of all or fewer, so that their ranges are still repaired and split.
//   - Two stores: Repair and balance avoid the pair. Their ranges go on through the third replica.
//
// A store hands over its leaders with no order if it alone gets no timestamps for two seconds, or if what it hears of
// control's records is about seven seconds old.
//
// The oracle's place goes only to a node that hears more, so it does not go back and forth, and it does not return when the
// link is mended. A node passes it on for this reason at most once in two minutes, and never to one whose disk is slow.
//
// # The code
//
//	internal/control/            the role: gRPC service, admin API, the oracle's duties
//	  quorum/                    embedded etcd: founding, rejoining, records
//	  oracle/      decisions/    timestamps; the log of decisions
//	  live/        directory/    what stores and capture nodes report; keys to ranges (pure)
//	  placement/   mover/        what should move (pure); the steps that move it
//	  roster/      horizon/      who may join; how much history is kept (both pure)
//	  permits/     sinks/        who may be stopped; what the sinks report
//	  salvage/     rebuild/      the plans of "rangefeed recover"
//	  pd/          web/          what TiKV's clients call; the operator's page
//	internal/uplink/             the other end: how a store or capture node talks to control
//
// The journal has the results of the benchmarks, for the oracle (journal/oracle.md) and for placement
// (journal/placement.md). This runs them:
//
//	go test ./internal/control -run XXX -bench . -benchtime 1x -timeout 20m
package control
