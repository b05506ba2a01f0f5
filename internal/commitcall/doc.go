// Package commitcall is the form of the writers' call to a store, for both ends. This comment specifies it.
//
// A writer upgrades an HTTP connection, and then sends frames. Each is one part of a transaction, or one of TiKV's reads.
// A prewrite counts as one, since that is how a writer asks whether a key has committed.
// The store answers each with a frame, in any order.
//
// # The call
//
// This comment is for people who write a client. It specifies a sequenced commit: the writer sends each range its share of
// the transaction once, and the stores get the commit timestamp from the oracle themselves. internal/committer is the
// reference, and journal/sequenced-commits.md explains the protocol.
//
// A client finds ranges and takes timestamps with TiKV's PD protocol, on the control nodes. Sequenced and two-phase
// transactions may share keys.
//
// # Ask the cluster first
//
// Call pdpb.PD/LoadGlobalConfig on any control node. Its reply has an item whose name is commit, and whose value is
// sequenced or two-phase, as control's --commit says. Commit in two phases unless the value is sequenced, and also if the
// answer is UNIMPLEMENTED. Ask again every few seconds while you are writing.
//
// # Connect to a store
//
//  1. Open one connection to the store's address. With certificates, use TLS with a writer's certificate, and do not offer
//     h2 alone.
//
//  2. Send this request, and nothing more until it is answered:
//
//     POST /commits HTTP/1.1
//     Host: 10.0.0.7:7600
//     Connection: Upgrade
//     Upgrade: rangefeed-commits
//
//  3. After "101 Switching Protocols", both ends send frames. After a 503, try again shortly. After any other answer, use
//     TiKV's protocol.
//
// All numbers are unsigned and big-endian. A frame in either direction has these fields:
//
// Bytes, and field:
//
//   - 4: The length of the rest of the frame. For a request that may be at most 160 KiB.
//   - 8: An id of your choice, which the reply repeats. Replies come in any order.
//   - 1: In a request its kind, and in a reply its outcome.
//   - The rest: The body.
//
// In detail:
//
//   - Kind: 0. Request: A part. Reply: See the outcomes.
//   - Kind: 1, 2, 3, 7, 9. Request: TiKV's GetRequest, ScanRequest, PrewriteRequest, BatchGetRequest and ScanLockRequest.
//     Reply: Outcome 14 with TiKV's response, or outcome 0.
//   - Kind: 255. Request: A ping, with no body. Reply: Outcome 14, at once.
//
// A store closes the connection after a malformed frame, and if you stop reading or stop in the middle of a frame for ten
// seconds. The limits on memory are those of any client.
//
// # Divide the transaction
//
// Sort the mutations by key, and cut them at the boundaries of ranges. Each piece is a part, and its first key is its
// anchor. A part may have 512 mutations and 128 KiB. Count its keys, its values, its anchor once for each key, and the list
// of all anchors. Cut a range's share into several parts if one cannot hold it. Commit in two phases if that gives over 64
// parts, or if one value is too large for a part.
//
// # Send all parts at once
//
// Bytes, and field of a part:
//
//   - 2, and so many: An encoded kvrpcpb.Context, with the range's id and epoch, its leader's peer, the cluster's id and the
//     owner's secret. The owner must be the same in all parts.
//   - 8: The start: a timestamp from the oracle that no other attempt has used, in either protocol. It names the attempt.
//   - 8: The timestamp at which the transaction has read, at or below the start. A later commit of one of its keys is a
//     conflict. If it has read nothing, give 2^64 − 1. It is then blind, and if it has only puts and deletes, no commit
//     conflicts with it.
//   - 1: The index of this part's anchor in the list that follows.
//   - 1: The number of anchors.
//   - For each anchor: 2, and so many: The anchors of all parts, in key order. The list must be the same in every part.
//   - For each mutation: 1, then 2 and so many, then 4 and so many: The operation, the key and the value, in key order, up
//     to the end of the frame. The operations are 0 to put, 1 to delete, 2 to lock and 4 to insert.
//
// Do not wait for one part before you send the next, since no store answers until all are locked. Nothing follows a success:
// there is no commit request, no rollback and no heartbeat.
//
// A blind transaction may use a start that was taken beforehand, which saves a round trip. Discard those after 20 ms.
//
// # Read the answers
//
// The body of outcome 1 is the commit timestamp, in 8 bytes. Every other answer to a part has a kvrpcpb.PrewriteResponse
// with the details.
//
// A copy of a part is lost if it was sent and had no answer, as when its connection breaks, or if its outcome is 0.
//
//   - Outcome: 0, unknown. If no copy of that part was lost: Send the same part again. If one was: The same.
//   - Outcome: 1, committed. If no copy of that part was lost: The whole transaction has committed. The other answers are
//     not needed. If one was: The same.
//   - Outcome: 2, dropped. If no copy of that part was lost: The attempt has not committed and never will. Make another. If
//     one was: The same.
//   - Outcome: 3, contended. If no copy of that part was lost: As 2. Other writers of one of its keys were the cause. If one
//     was: The same.
//   - Outcome: 4, misrouted. If no copy of that part was lost: Find the range's leader with the help of region_error, and
//     send the same part again. If its keys no longer lie in one range, send a cancel. If one was: The same.
//   - Outcome: 5, busy. If no copy of that part was lost: The store had no memory for it. Send the same part again after a
//     pause. If one was: The same.
//   - Outcome: 6, locked. If no copy of that part was lost: The attempt has failed. Resolve the locks in errors as for any
//     prewrite, wait, and make another. If one was: Send a cancel.
//   - Outcome: 7, no session. If no copy of that part was lost: The attempt has failed, usually because the oracle is being
//     replaced. Make another. If one was: Send a cancel.
//   - Outcome: 8, conflict. If no copy of that part was lost: The transaction has failed, and may be run again with new
//     reads. If one was: Send a cancel.
//   - Outcome: 9, overloaded. If no copy of that part was lost: The attempt has failed, since the store or the cluster has
//     no room. Tell the caller. If one was: Send a cancel.
//   - Outcome: 10, restarted. If no copy of that part was lost: As 8. The cluster has restarted or been restored since the
//     transaction began. If one was: Send a cancel.
//   - Outcome: 11, too old. If no copy of that part was lost: The transaction has failed, since the horizon has passed its
//     reads. If one was: Send a cancel.
//   - Outcome: 12, refused. If no copy of that part was lost: The transaction has failed, and would fail again. Tell the
//     caller. If one was: Send a cancel.
//   - Outcome: 13, forgotten. If no copy of that part was lost: The attempt has failed. The horizon has passed its start, or
//     another owner has committed that. If one was: This part can no longer tell the outcome.
//
// A cancel is the same part with no mutations, sent to the anchor's range. It keeps the part from ever being locked, or else
// waits for its outcome. It answers with 1 or 2. Repeat it after outcomes 0, 4, 5, 7 and 9.
//
// One part that has failed for certain decides the whole attempt, and so does one that you never send. The outcome is
// unknown only while every part has a lost copy and no final answer. The stores settle it without the writer, and a cancel
// finds it out until the horizon passes it.
//
// # Make another attempt
//
// Take a new start, keep the timestamp of the reads, and divide the transaction again. Its reads stay valid, so the caller
// need not know. If the transaction has read, at least one part of the new attempt must name that timestamp, or it could
// commit after a restore has lost what it read. After a drop, first wait for the other parts' answers, since one of them may
// report a conflict.
//
// Stalls and failovers cause outcomes 2 and 7, and two-phase locks would then hold the checkpoint back. So our writers turn
// to two phases only after ten seconds of those outcomes, or after five of them if the transaction has over 128 KiB, since a
// narrow link may never deliver its parts together. Outcome 3 does not count.
//
// To allow for that, a transaction takes two consecutive timestamps. It reads at the first, which also names the two-phase
// commit, and the second names the first attempt.
//
// # Be gentle in an overload
//
//  1. Never send a transaction whose start is shed. A timestamp is shed if its low 18 bits lie from 131,072 up to 147,456.
//     The oracle gives those while the cluster is overloaded, and every store refuses them. Wait, and take another.
//  2. Bound the transactions that are open, and refuse the rest before they are sent. Our writers do so by how long commits
//     take.
//  3. Do not send a part again to a store that is merely slow. Ping it, and ask the range's other replicas who leads.
//
// # Stores that lack the call
//
// During an upgrade some stores may not have "POST /commits". Every store also takes a part as a KvPrewrite of TiKV's
// protocol, unary or in BatchCommands, with these fields:
//
// Field of PrewriteRequest, and value:
//
//   - max_commit_ts: 2^64 − 2, which marks it as a part.
//   - start_version, for_update_ts: The start, and the timestamp of the reads.
//   - mutations, primary_lock, secondaries: The mutations, this part's anchor, and the list of anchors.
//   - lock_ttl: 3000.
//   - min_commit_ts: It has no effect, but stores refuse deletes from grpc-java unless it is above start_version.
//
// Reply, and outcome:
//
//   - one_pc_commit_ts is not zero: 1.
//   - retryable begins with "the transaction was dropped": 2, or 3 if a second error begins with "other writers have one of
//     its keys".
//   - A region error: 4, or 5 for server_is_busy, or 13 for raft_entry_too_large.
//   - locked: 6.
//   - retryable begins with "this store takes no sequenced commits": 7.
//   - conflict: 8.
//   - Any other retryable: 9 to 11.
//   - already_exist or abort: 12.
//   - The status OUT_OF_RANGE: 13.
//   - Any other gRPC error, a timeout, or a reply in a batch that has no command: 0.
package commitcall
