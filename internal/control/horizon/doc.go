// Package horizon decides how much history may be collected.
//
// # Invariants
//
//   - Each key's horizon never falls, and never passes the resolved timestamp.
//   - Unless forced, it never passes now minus the retention, or a hold of that key that has
//     not lapsed. Leaps of the timestamps count towards neither.
//   - No reader's hold is placed below the horizon of any of its keys. For a sink's, see [AckFor].
//
// The functions change a record in place and do no I/O. Each may be run again on
// its own result, and changes nothing if it returns an error.
//
// # The horizon
//
// Once a second, the oracle raises each key's garbage-collection horizon to the least of these:
//
//   - now minus --gc-ttl;
//   - the hold of each consumer of that key, unless it has lapsed;
//   - the resolved timestamp of all keys.
//
// The horizon stays at 0 until the cluster is older than --gc-ttl. After a restore or a forced promotion it stands still for
// that long, and earlier holds age from then. It never stops within the last fifteen seconds or so of a past timeline, since
// positions there are checked by counting the changes below them.
//
// A hold is for its consumer's keys, from cluster version 4 on. The first feed under a name tells control those keys, and a
// sink's later feeds can add to them. Until then the name holds all keys. So does a new name once the keys of all holds take
// 128 KiB. Control publishes the horizon of the keys that nobody holds, with a list of the spans that have a lower one.
// Transactions and their ids go by the highest horizon. Feeds, snapshots and audits go by the highest among their own keys.
// Losses, timelines and leaps are forgotten only below the lowest. See journal/a-horizon-for-each-span.md.
//
// A horizon never falls, and never overtakes a hold by accident. The holds are in the same record, so a hold either lands
// before a raise and limits it, or after it and is refused. status, audits and each new feed read the horizon through a
// quorum. The record also counts the deletions of consumers, and every call that changes a hold or a sink's report names
// that count, so a request that arrives late undoes nothing. A sink's acknowledgement also names its process, and moves
// nothing once a later owner of the destination has reported.
//
// Outages do not age history. So no clock can have history collected early, and a consumer has as much of its hold left
// after an outage as before it. These times are left out of every age, to within a second:
//
//   - Whatever timestamps gain beyond what an oracle saw pass on its monotonic clock, in a failover, in an outage or from a
//     wall clock. It is recorded with the mark, as a leap.
//   - Time in which the resolved timestamp of all keys stands still, as when control is paused or cut off, or a range is
//     down.
//   - While any consumer holds history, time in which capture's checkpoint stands still, as far as any control node hears
//     it.
//
// The first two seconds of a standstill do count, since control hears of progress only once a second.
//
// "rangefeed gc" raises the horizon sooner. With --force it passes the retention and the holds, but never the resolved
// timestamp, for which it waits up to four seconds. The horizon then stays where it was forced until the holds that it
// passed have lapsed, in case one of those consumers has read on and is about to acknowledge. Such a hold lapses after 90
// minutes, not counting outages. It lapses at once if its consumer comes back and is refused, unless control knows of an
// open feed under that name that has read on.
package horizon
