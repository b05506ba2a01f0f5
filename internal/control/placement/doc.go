// Package placement decides where ranges and their leaders should be.
//
// Every range belongs on one of a planned list of copysets: three stores in three
// zones, or else racks, chosen so that each store has a bounded set of peers. Repair, draining
// and obeying racks are all the same thing, moving a range that is off the plan to
// the nearest copyset on it. Balancing moves a range or a lead only if that lowers
// the sum of the squares of the stores' loads by a margin, so it ends.
//
// A Planner only decides. It does no I/O, reads no clock, is not safe for
// concurrent use, and gives the same answers to the same calls.
//
// # Placement
//
// Every range belongs on a copyset of three stores in three racks, and in three zones if the stores have zones. With up to
// 25 stores, any copyset will do. Beyond that, control plans 4 copysets for each store, which gives the store 8 peers.
// Repairs and new stores add more, up to 12 copysets and 24 peers unless racks are very uneven. The plan is not stored, but
// derived from the copysets in use. With fewer than three racks alive, replicas share racks, and are moved apart again when
// they can be.
//
// The oracle looks for these tasks ten times a second, the most urgent first:
//
//   - Task: Hand over leaders. When: The store is stopping or draining. At once, per store: 256.
//   - Task: Repair. When: A voter's store is lost or draining. At once, per store: 8.
//   - Task: Tidy. When: A move was left half done, or the copyset is off the plan. At once, per store: 2.
//   - Task: Split, merge. When: See the flags. A boundary that an operator asked for is never merged away. At once, per
//     store: 8.
//   - Task: Balance. When: Two stores differ by 4% in replicas or leaders, or by 10% in bytes. Or one is hot, or its disk is
//     crowded. At once, per store: 4 moves, 8 leaders.
//
// No more than 2.5 GiB, or one range, is on its way to or from a store at a time. A store sends up to 128 MiB of Raft
// snapshots a second, and takes up to 256. A move may take any time, as long as its snapshot is under way or its learner
// gains entries. It is given up after about 40 s of neither. A range that cannot be read in 10 s is split in the middle of
// what has been read.
//
// A store that is short of room is given no replica, and one that is nearly full no leader. Long before that, once its data
// takes 70% of what it could hold, it gives replicas to stores with emptier disks, however few it has. Balance fills no disk
// beyond 60%, unless the giver's stays fuller still. So stores hold equal shares while there is plenty of room, and shares
// that follow their disks' sizes when there is not. Bytes that a store gives back by itself do not count. See journal/moving-data.md.
//
// Moves yield to commits. While new transactions wait in a store for over 35 ms, that store slows the snapshots that it
// sends and takes, down to an eighth of their pace. While the oracle sheds transactions, control begins only one move a
// second for every four stores, or 16 in a small cluster. Repair never stops altogether.
//
// Repair and balance avoid a link between two stores that has been silent for ten seconds while both are up. A store that
// hears none of its peers, though they hear others, has its replicas replaced as if it were down. So does one that keeps
// restarting.
//
// No move gives up a rack that is alive. A store that the oracle does not hear is not lost while any other node hears it. An
// isolated or restarting store keeps its replicas if fewer than three racks would be left without it. Each move is checked
// again until its voters are swapped, so a repair is called off if the rack that it would leave has returned. See
// journal/broken-links.md.
//
// In a cluster of 16 stores or more, balance holds back while stores are being evacuated. For a minute after an evacuation
// it evens out only differences of 25% in leaders. A store that is saturated again within ten minutes gets no leaders back
// for a minute, and for up to four if that goes on. See journal/balance-amid-evacuations.md.
//
// # Load
//
// A store is hot if it leads over 1.5 times the mean of requests, or if it has replicas of ranges with over 1.5 times the
// mean. A store with under 625 requests a second is never hot. That is a quarter of --max-range-rate.
//
//  1. A hot store hands its busiest ranges to followers that are less busy.
//  2. If the store is still hot five seconds later, control moves those ranges to the least busy copysets.
//  3. A range that makes up half of what a store may lead is split after ten seconds, as is any range above
//     --max-range-rate. One with twice that rate is split after five.
//
// So a table that turns hot spreads over the cluster in a minute or two. Placement comes to rest under a steady load, since
// each of these steps must make the stores more even by a margin. See journal/load-moves-replicas.md. "rangefeed status"
// names a range that is too busy and cannot be split.
//
// # Slow stores
//
// Control orders a slow store to hand over all that it leads, and counts it as slow for 30 s. Stores are compared with each
// other, so a machine or network that is busy everywhere marks nobody. A store is slow if:
//
//   - most of its peers report that it answers much later than their other peers;
//   - for two seconds, most of its peers have not heard from it;
//   - for two seconds, its syncs have taken over 100 ms and five times the median store's;
//   - it is saturated, as described below; or
//   - for two seconds, some shard's capture node has heard most stores, but not this one. Half a second is enough if it is
//     the only store that is silent at all of a shard's capture nodes, holds their checkpoints, and has since sent control a
//     later watermark. After a stream has failed, capture counts the store as heard only once large packets pass both ways.
//
// At most a third of the stores count as slow, or else all of one zone or rack, with up to a tenth of the stores besides.
// Those that capture does not hear may be any minority, or whole racks, however large.
//
// For the first ten seconds a slow store keeps a range in which a large transaction is committing, since a new leader would
// send all of that again. If capture does not hear the store, control takes such ranges away after half a second.
//
// Hand-overs for slowness and for balance share one budget (journal/slow-stores.md) for every 30 s. It is one store's share
// of the leaders, 1% of all leaders, or 256, whichever is most, and balance may use a quarter of it. Operators' requests,
// drains and planned stops do not count against it, and nor does a store that capture has not heard for two seconds.
//
// A store is saturated when its machine has too few cores for it, so that work waits for the store's loop. The metric
// rangefeed_store_loop_delay_seconds shows that wait. Control finds a store saturated once the wait has been over 30 ms for
// three seconds, and over six times the median store's. The store then stays slow until 30 s after the wait has fallen to
// about half of that. This applies to clusters of 16 stores or more that are being written to, and to an eighth of their
// stores at a time. Saturated stores (journal/saturated-stores.md) have a budget of their own, which is a fortieth of all
// leaders in 30 s, or one store's share if that is more. Balance later gives the leaders back.
//
// # Operators' requests
//
// An operator's request goes ahead of all tasks but repair. A range that was moved by hand stays there for ten minutes,
// unless it needs repair or shares a rack needlessly. So do its parts, if it splits for size or load. A new oracle knows the
// last 16,384 such ranges. A store to which an operator transfers a leader is judged afresh, and loses it only if it is
// found slow again.
//
// A 200 means that the request has taken effect, a 409 that it cannot, and a 503 that it may or may not have. One that has
// begun waits up to 20 s for a silent oracle, or for a quorum. A node that has not yet heard what an answer depends on says
// 503 too: a list of ranges never has gaps. status still answers, and counts each gap as a leaderless range.
//
// A scatter first cuts the range into chunks (a few hundred, or of four ranges each from 16 stores up), in levels of 16,
// moves those, 128 at a time for each request, and splits each where it has landed. That is far cheaper than moving every
// range, but neighbours within a chunk share their three stores.
//
// # Stores that keep restarting, and isolated ones
//
// Control replaces the replicas of a store that has restarted at least every 30 s for two minutes, or for --repair-after if
// that is longer and under 15 minutes. It holds off while another store keeps restarting too, since a range may be the
// cause, or if fewer than three racks would be left.
//
// A store that reaches control but none of its peers has its replicas replaced after --repair-after, if another store is
// eligible and the ranges stay on as many racks. One that was emptied meanwhile is given replicas again within about five
// minutes. A store that is restarted while it drains goes on draining, even at another address or under a new id.
package placement
