// Package tikv serves the optimistic transactions of TiKV's protocol, batched
// and unary, and the commit call of our own writers, by turning each call into a request for the store's replicas.
//
// A region error always means that the request had no effect. When that is not
// known, a unary call fails instead, and a request in a batch gets a reply without a command.
//
// # Bounds
//
// All that a client makes the store hold is charged to its connection and to the
// whole store (see [Limits]), from before a request is read off the wire until
// gRPC has written its reply.
//
//   - A request that does not fit is skipped without being decoded, and refused
//     with ServerIsBusy. A stream is always read, because the commits that would
//     end an overload arrive on it among the prewrites that cause it.
//   - ServerIsBusy is sent late, so that a client that retries at once cannot
//     make the store spend its time on refusing. So is a flood of replies that say to begin again.
//   - If many streams are busy, they take turns at being decoded. If many are open, they take turns at replying.
//   - A read whose reply does not fit gives up its view of the engine, waits for
//     room, and is submitted again.
//   - A scan is first given a little work. If that is not enough, it is submitted again, to run among the long ones.
//   - A connection that stops reading its replies, or stops in the middle of a
//     request, is cut off.
//
// # When a live transaction can abort
//
// An aborted transaction leaves no write behind, and can be begun again. Besides a write conflict, these cause an abort:
//
//   - The cluster is overloaded, and sheds it. The oracle chooses such transactions by their start timestamps, and every
//     store refuses them with a retryable error, so only a new start timestamp helps. A client that asks the oracle
//     directly, for up to 64 timestamps at a time, gets at least half an equal share of those that are not shed.
//   - One store is overloaded, full of locks or nearly out of disk, and gives a retryable error. So does a range that has
//     taken 128 MiB of writes while it is being copied to another store.
//   - A new timeline has begun since it started, as when the whole cluster restarts. Its next prewrite or its commit gets a
//     retryable error, whatever its time to live, because a restart cannot be told from a restore that has lost its reads or
//     its other locks.
//   - The horizon has passed its start, because it has been open for longer than --gc-ttl, or an operator has forced the
//     horizon. Its reads and prewrites are then refused.
//   - It has waited 1.5 s for a lock from below the horizon. It is told of a write conflict, although that lock's
//     transaction might yet roll back.
//   - It met a lock that four newer transactions also want. It is told of a write conflict, although all of them might yet
//     roll back.
//
// These apply to two-phase commits:
//
//   - Its time to live has passed, by the oracle's clock, and it has sent no heartbeat. That is 3 s for TiKV's Go client,
//     which sends heartbeats only for large transactions. A fault can use that up, and the oracle's clock leaps when another
//     node takes over. Any client that meets one of its locks may then roll it back. A store does so for the feed's sake
//     only once it has also heard nothing from the transaction for as long, up to 3 s, by its own clock. Once the primary is
//     locked, a new lock in any range counts as a sign of life.
//   - A store's reserve of locks is used up, and it has a secondary there that has outlived its own time to live, while its
//     primary has over a minute left.
//   - The checkpoint has passed its commit timestamp, and its client does not fetch a new one. TiKV's Python and Java
//     clients do not. This happens only if its locks are over a second old by the oracle's clock, and its commit arrives
//     more than 200 ms after its timestamp was taken.
//
// A client that needs over a second to bring a commit timestamp from the oracle to the store cannot commit in two phases at
// all. While that store is overloaded, one that needs over 600 ms may have to wait until the overload has ended.
//
// # What a store refuses outright
//
// Each of these reaches the program as an error. Some calls of some clients are refused too.
//
//   - A timestamp more than 250 ms ahead of the oracle. A read that is less far ahead waits until the oracle has passed it,
//     and one at the highest timestamp of all reads the latest value.
//   - A request for over 32,768 keys, or a rollback of over 32 MiB of keys.
//   - A scan with a bound of over 8 KiB, or that does not begin in its range.
//   - A read whose reply would be over 192 MiB, or a ScanLock that would list over 16,384 locks.
//   - The commit of a secondary below its min_commit_ts or the store's watermark, or whose primary is known not to have
//     committed.
//   - A time to live that ends over an hour ahead, with a minute's grace for the client's clock. Such a prewrite gets an
//     abort error. A heartbeat gets the hour, and its reply says so. Repeated heartbeats can keep a transaction alive for
//     longer.
//
// The commit record of a transaction that began at or below the horizon may have been collected. So for such a transaction:
//
//   - CheckTxnStatus and Cleanup give an error unless they find a lock or a commit, and BatchRollback does unless it removes
//     a lock.
//   - A Commit that finds neither a lock nor its record has an unknown outcome. So has a prewrite without a min_commit_ts
//     above its start, since such a client may be repeating a commit.
//
// # Who may end a lock
//
// No client can end or extend the locks of a sequenced commit. The rest of this section is about two-phase commits.
//
// Any writer may roll back a primary, and so abort another's transaction cleanly. Cleanup, which TiKV's Python client sends,
// does so only once the lock has expired.
//
// Only the owner may commit a primary or repeat a prewrite. With certificates, the owner is the name in the certificate that
// sent the prewrites, on whatever host or connection. Our own writers also send a secret, so their transactions belong to
// one client, even without certificates, or if its certificate gets another name. Any other client must send all of a
// transaction under one name, or it aborts. So a store acknowledges such a client's secondaries only once the same name has
// locked the primary. With certificates, that client must therefore prewrite its primary first or at the same time, as
// TiKV's do.
//
// A commit succeeds only at the timestamp that it names. One that finds a key committed at another, perhaps by another
// writer and only in part, fails as one of unknown outcome.
//
// A secondary ends as its primary did. The store asks the primary first, which takes about 20 ms in a small cluster, and
// refuses a request that goes against the answer. It skips that question only for the writer that took the lock, and only if
// the range's leader has not changed and the prewrite had a min_commit_ts above its start. Those of TiKV's Go client and of
// our writers do, so such a client must end its primary first. TiKV's Java and Python clients always wait.
//
// ResolveLock always waits for the primary's answer, whoever sends it, and never commits a primary. So does a reader that
// asks to pass a lock or to read through it, unless the store has the answer already. Any reader passes a lock that is known
// to have been pushed above its timestamp.
//
// # What counts as one writer
//
// For ending secondaries and for sharing a store's room, a writer is a certificate's name on one host. Without certificates
// it is one connection.
//
// TiKV's Go client opens four connections to each store, so without certificates most of its secondaries wait for their
// primaries. In a large cluster that costs lag, and look-ups at control. Use certificates, or set its GrpcConnectionCount to
// 1.
//
// # Large transactions take turns
//
// A transaction with over 4,096 keys or 4 MiB in its primary's range commits alone among such transactions on that store. It
// waits until the previous one's locks have ended, and then for a third as long as that took. It waits at most five seconds
// for any one, and ten in all.
//
// Meanwhile its client is told to fetch a new commit timestamp, and each try keeps its locks alive for three seconds more. A
// client that never repeats a commit does not wait.
//
// # What the answer to a two-phase commit means
//
//   - A success means that the whole transaction has committed, at the timestamp that the request named.
//   - An abort is given only where the store can prove that the transaction has not committed.
//   - Anything else is an unknown outcome: a lost reply, a primary that has committed at another timestamp, or a transaction
//     that began at or below the horizon and has left no record. A unary call then fails, with OUT_OF_RANGE if no later try
//     can get another answer. In a batch only that one request goes unanswered.
//
// After an unknown outcome, repeat the primary's commit with the same timestamp. Take a new one only after CommitTsExpired.
// rangefeed.writer and io.rangefeed do that, and the Go client does before it gives ErrResultUndetermined.
//
// # Who can commit a transaction
//
// client/kv and rangefeed.writer draw a secret for each client, as io.rangefeed does for each process, and only a request
// with that secret can commit the client's transactions. Another client can do the same: set resource_group_tag, in the
// context of every prewrite and commit, to rangefeed-owner/ and 16 or more random bytes. With certificates, also set
// request_source to rangefeed-owner/ and the name in the client's first certificate. Its transactions then stay its own if a
// later one has another name. Without a secret, any writer with the same certificate name can commit the transaction, and so
// can any writer at all on a cluster without certificates.
//
// # What is refused to TiKV's clients
//
//   - Client: Go. The cluster refuses: A reverse scan with no upper bound, once there are two ranges, since the client sends
//     it to the first. Give it a bound. A Get or BatchGet of an empty value, which it would call missing. Read that with
//     Iter. Its other limits: It cannot write an empty value.
//   - Client: Python's tikv-client 0.0.4 and 0.0.3, and the Rust crate. The cluster refuses: Everything: it cannot connect.
//     With a store down, commit() can leave out some keys or all, and return normally, even if no store has heard of it. Its
//     other limits: If it is allowed, its snapshots are right, but a scan can be short after a write in the same
//     transaction. It has no TLS, and must connect again after a store has died or moved.
//   - Client: Java's tikv-client-java 3.3.5 and 3.3.0. The cluster refuses: Its own scans, which skip or repeat keys amid
//     splits and merges, and leave out the last range. Those of 3.3.0 also show aborted keys. The deletes of
//     TwoPhaseCommitter, which sends an empty value as one. A get of an empty value, which it would take for none. Its other
//     limits: TwoPhaseCommitter cannot roll back, holds its locks for an hour, and throws the same class for an abort and an
//     unknown outcome.
//
// Java puts the store's message in the cause of its exception, and for a get it adds the words raft_entry_too_large, which
// there mean only that a retry is useless.
//
// If the refused delete was not of the primary, the keys before it stay locked against other writers, as they do when that
// committer meets a conflict. The message gives the "rangefeed abort" that ends them.
//
// If Python's client had connected before it was refused, as across an upgrade, it says only that it has failed to connect
// to the control nodes. Their logs then give the reason.
//
// Control and the stores know these clients by their user agents: tonic/, grpc-rust/ and grpc-java. Any other Rust program
// that keeps tonic's default is refused too. So is any scan from Java that has no end, and any delete from Java whose
// min_commit_ts is not above its start. Go's gets are known by a request_source without an owner's secret. A stock client's
// get of an empty value is refused. --allow-unsafe-clients, on every store or on "rangefeed up", lifts all these refusals.
// Control has no such flag, and follows how the stores in service were last started. The promises then do not cover those
// calls.
//
// # What is not supported
//
// Each of these gets an error: pessimistic locks, the raw API, keyspaces, pipelined transactions, DeleteRange, SplitRegion,
// assertions, the isolation level RCCheckTS, samples of a scan, commit timestamps with a read, and a read at timestamp 0.
// Asynchronous and one-phase commits fall back to two phases, and RC is served as snapshot isolation.
package tikv
