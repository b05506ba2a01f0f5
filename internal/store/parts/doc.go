// Package parts takes the parts of sequenced transactions from their locks to their outcomes, for the ranges that one store leads.
//
// A writer sends one part to each range. A part's lowest locked key is its anchor, and every part lists all anchors.
//
//  1. The leader that proposed a part's locks votes for it once, when it has applied them in the same term.
//  2. The oracle answers all votes of a transaction alike, with a stamp, which is the commit timestamp, or with a drop.
//  3. The leader replicates the commit or the rollback, and then answers the writer.
//
// A transaction has committed once any anchor's commit is replicated. The oracle sends each stamp before any fence
// above it, so a part that awaits its stamp does not hold the watermark.
//
// Only the leader that voted may act on a stamp. A part is sealed when that leader loses its range or its session, or when
// another part asks about it. A sealed part holds the watermark, and asks all other anchors for its outcome (recovery.go).
// A logged part asks the log of decisions instead (logged.go).
// journal/sequenced-commits.md gives the reasons for these rules, and internal/lab/commitmodel checks them.
//
// The package has no goroutines, clock or I/O, does not depend on the order of maps, and is not safe for concurrent use.
//
// # Sequenced commits
//
// In a sequenced commit the writer makes one call to each range, and the stores get the commit timestamp from the oracle
// themselves. So its locks do not hold the checkpoint. It is the default for our own writers. This comment says what the
// stores do with one, and what an operator sees of it. The commit call is the writer's side, and
// journal/sequenced-commits.md has the reasons.
//
// # The life of a part
//
// A writer sends one part to the leader of each range that it writes to. A part's lowest key is its anchor, and every part
// lists all anchors. Each store keeps a stream to the oracle, its session, on which it votes for each part that it has
// locked.
//
//   - State: Awaiting. How it gets there: Its locks are replicated, and the leader has voted for it. What it holds back:
//     Nothing but other writers of its keys.
//   - State: Stamped. How it gets there: The oracle has every part's vote, and sends the commit timestamp. What it holds
//     back: The watermark and reads from that timestamp on, for one round of Raft.
//   - State: Dropped. How it gets there: Another part was refused or is at least 500 ms late, or this one could not vote for
//     about a second. What it holds back: Nothing. It is rolled back.
//   - State: Sealed. How it gets there: Its leader changed, its range froze for a merge, its session broke after the vote,
//     or a sealed part asked about it. What it holds back: The watermark and reads, like a two-phase lock.
//
// A transaction has committed once any anchor's commit is replicated. A sealed part asks all other anchors at once, and
// needs neither the writer nor the oracle for that, though some control node must say where they are. It commits if one of
// them has, and otherwise rolls back. So it holds the checkpoint until every range of its transaction has a leader. While
// the log of decisions is not off, a sealed part asks the oracle instead, and waits for no other range.
//
// A split does not disturb a part. A transfer of leadership, a merge or a planned stop first holds new parts back for up to
// 300 ms, so that open ones can end. A new leader also keeps its range for up to 800 ms while it has inherited parts whose
// outcome is unknown. A slow store that must hand over its leaders waits for neither. Parts survive restarts and moves like
// any locks, and are sealed if their leader changes.
//
// # Other requests that meet a part
//
// Request, and what happens:
//
//   - A read: It waits in the store until the part has ended, or is known to commit above the read. The client is never told
//     of the lock.
//   - A prewrite, or a part that has read: It waits or loses, as for a two-phase lock.
//   - A blind part, which has read nothing: It shares the key with up to 256 other blind parts. They share their rounds of
//     Raft, and commit in the order of their timestamps. If one has been in doubt for 100 ms, or waits for such a part, a
//     new one is refused if it would hold up a further key, or if the range has 256 transactions open.
//   - Commit, ResolveLock or a heartbeat: It does not touch the part.
//   - BatchRollback, CheckTxnStatus or "rangefeed abort": It waits for up to 1.5 s for the part to end by itself. At an
//     anchor, it then gives the true outcome.
//
// A writer that is not blind claims a key on which it meets blind parts. In the first 300 ms of each second, new blind parts
// wait for a claimed key, so that the writer can commit when it tries again. Those that began earlier pass in the first 100
// ms, since their other parts may be locked. The claim ends a second after the last such meeting, or 100 ms after such a
// writer has committed. It never holds the checkpoint. A transaction that needs more than 300 ms from its start to its locks
// can still lose every time on a key that is written without pause.
//
// Each part is blind or not by itself. So Txn.Overwrite in Go, and "POST /v1/txn" with an id and no conditions, share their
// keys too.
//
// # Limits
//
//   - A store takes parts while it has a session or has lost one within the last second.
//   - Each session has a window of unanswered votes, of up to 16,384, and of about 5,000 among 400 stores. Parts beyond it
//     are refused before they lock anything, and the store votes against them.
//   - The parts of transactions with more than four may list 16,384 other anchors on one store. Any more are refused as if
//     the store had no session, and their writers try again.
//   - A part's locks count against the limits on locks, and it waits for admission like a prewrite.
//
// # Metrics
//
// Each name begins with rangefeed_store_.
//
// Metric, and if it is unusual:
//
//   - oracle_session: At 0, the store reaches no control node.
//   - pending_votes: If it grows on all stores, the oracle lacks CPU.
//   - parts_in_doubt: If it stays above 0, a range of those transactions has no leader or cannot be reached. "rangefeed
//     status" gives the cause as lock.
//   - parts_stamped_total, parts_dropped_total: Drops come from conflicts, from a slow or lost store, and from writers that
//     leave parts out.
//   - parts_sealed_total: It rises with each fault. If it rises without one, sessions are breaking.
//   - parts_refused_total: The store had no session, or its window was full.
package parts
