// Package memaccount counts what each client connection makes a node hold.
//
// A Pool is one resource, usually bytes, and an Account is one connection's part
// of it. A caller that can refuse or delay a request uses [Account.Reserve]. One
// that learns of memory only once it is taken uses [Account.Charge], and closes a
// connection if the pool is then too full.
//
// # The limits of every node
//
//   - Of: Connections to a node. Limit: 16,384 (--max-connections), or half of its limit on open files. Beyond it: 503. With
//     TLS, nodes and admins still get in.
//   - Of: Connections of one role. Limit: that limit, less an eighth for each other role. Beyond it: 503.
//   - Of: Connections of one certificate. Limit: half of that limit, and 256 for a monitor. Beyond it: 503.
//   - Of: Connections that have not finished their greeting. Limit: 4,096, or an eighth of the limit on open files, for 10
//     s. Beyond it: the oldest is dropped.
//   - Of: A caller's TLS handshake. Limit: 32 KiB. Beyond it: the connection is closed.
//   - Of: A certificate that "rangefeed cert" makes. Limit: 24 KiB. Beyond it: the command refuses.
//   - Of: Connections to control's peer port that have made no request; those that have, which under TLS only a node can.
//     Limit: 256, for 5 s; 128. Beyond it: the oldest of the host that has the most is dropped.
//   - Of: HTTP headers. Limit: 100, in 64 KiB. Beyond it: 431.
//   - Of: The time to send an HTTP body. Limit: 30 s. Beyond it: 400.
//   - Of: A gRPC call's headers. Limit: 4 KiB. Beyond it: the call is reset.
//   - Of: The time to send a gRPC request. Limit: 10 s, except for streams of requests, which may be idle. Beyond it: the
//     call is cancelled.
//   - Of: A gRPC message. Limit: 256 MiB. Beyond it: RESOURCE_EXHAUSTED.
//   - Of: A health request to a store. Limit: 1 KiB, and not compressed. Beyond it: INVALID_ARGUMENT.
//   - Of: An error message. Limit: 2 KiB. Beyond it: its middle is left out.
//   - Of: How long a client may leave its socket or a call's replies unread, unless that connection has a feed open. Limit:
//     30 s for 256 KiB. Beyond it: the connection is closed.
//   - Of: The unfinished gRPC requests on a client's connection to a control or capture node. Limit: 1 MiB, for 30 s, and
//     not compressed. Beyond it: the connection is closed.
//   - Of: Requests that a store has taken from clients' sockets ahead of its handlers. Limit: 256 MiB. Beyond it: the
//     connections that have the most are not read until their handlers have caught up.
//   - Of: Memory in all clients' calls, headers, requests, and unread replies and errors (rangefeed_node_client_bytes).
//     Limit: 256 MiB on a control node, and on a store beside its writers' messages; half of --memory on a capture node.
//     Beyond it: the certificate that holds the most loses its largest connection.
//   - Of: Scans of ranges that a control node answers at once. Limit: one large scan, which asks for over 2,048 ranges or
//     has no limit, and small ones for 8,192 ranges in all. Beyond it: they wait.
//   - Of: One monitor's HTTP requests at once. Limit: 4. Beyond it: they wait.
//   - Of: Feeds on a capture node; those that span shards. Limit: 2,048; 256. Beyond it: 503.
//   - Of: One consumer's connections, and its gRPC calls. Limit: 2,048 (--max-consumer-connections). Beyond it: 503;
//     RESOURCE_EXHAUSTED.
//   - Of: One consumer's feeds, with those that other nodes read to merge for it. Limit: half of the node's. Beyond it: 503.
//   - Of: What one consumer sends. Limit: 1 MiB/s. Beyond it: slowed.
//   - Of: What all clients send to a node beyond 128 KiB/s, or beyond what it keeps up with. An HTTP request counts as 2 KiB
//     more. On a store a call counts as 1 KiB more, and further requests on one stream as little. Limit: 4 KiB for each core
//     and round of Go's scheduler. Beyond it: their connections take turns, so that the node's own work gets its own.
//   - Of: New connections. Limit: 4 for each round. Beyond it: they wait in the kernel.
//   - Of: One consumer's snapshots and audits at once. Limit: 8 on a capture node, 4 on a control node. Beyond it: they
//     wait.
//   - Of: Positions of over 2 KiB of prefixes that a capture node checks for a feed of other keys, after a restart of the
//     cluster; those of one consumer. Limit: 4 at once; 1. Beyond it: they wait, with 503 meanwhile.
//   - Of: One consumer's names. Limit: 512. Beyond it: 409.
//
// Each limit is for one node, except the last. A client is known by its certificate, so in plaintext there are no shares of
// the connections, a consumer's limits on feeds and sending do not apply, and scans are counted by address. The limits on
// clients' memory and time apply in every mode, to all but nodes and admins with certificates, and plaintext connections
// that have made a node's calls. A feed is charged only for what it holds beyond 256 KiB. Its last messages may wait for
// their reader too, and are charged in full once it has ended. A call to a control or capture node is charged 16 KiB beside
// its messages. What closed connections leave stays resident until it is collected: floods have taken a control node to
// about 850 MiB.
//
// # What clients can make a store hold
//
// These limits are fixed, and are the same for batched and unary calls. Ordinary traffic uses a few MiB of them. A
// connection that is below its limit may pass it by one request or reply, and gets less when the store has little left.
//
//   - What: Prewrites and reads of up to 64 KiB, at 2 KiB each plus their decoded size. A connection: 32 MiB. The store: 128
//     MiB. Beyond that: ServerIsBusy.
//   - What: Larger ones. A connection: 64 MiB. The store: 256 MiB. Beyond that: ServerIsBusy.
//   - What: Commits, rollbacks, heartbeats and the like. A connection: 64 MiB. The store: 256 MiB. Beyond that:
//     ServerIsBusy.
//   - What: Replies over 1 KiB, until they are written to the socket. A connection: 32 MiB. The store: 256 MiB. Beyond that:
//     The read waits, with no snapshot or goroutine.
//   - What: Reads that hold a snapshot. A connection: 1,024. The store: 8,192. Beyond that: The same.
//   - What: Reads of up to 64 keys that are running. A connection: 8. The store: 32. Beyond that: Connections take turns.
//   - What: Scans and larger reads in their first few milliseconds. A connection: 8. The store: 32. Beyond that: The same.
//   - What: Those that have proved longer, and have begun again. A connection: 8. The store: 32. Beyond that: The same.
//   - What: Refusals not yet sent. A connection: 2 million. The store: 8 million. Beyond that: The connection is closed.
//   - What: Open unary calls and batch streams. A connection: 4,096. The store: 16,384. Beyond that: gRPC's
//     ResourceExhausted.
//
// Every ServerIsBusy gives its reason, and is sent 0.5 to 1.5 s late, so that clients that retry at once cannot multiply an
// overload. So is the refusal of a transaction that was shed, and any retryable refusal of a prewrite beyond 1,000 a second.
// In a crowd those two may take up to 5 s, but no more than a quarter of the request's max_execution_duration_ms if that is
// over 1.5 s. A connection is closed if one of its streams has replies waiting, or a request half sent, and moves less than
// 64 KiB in 10 s; or in 2 s, while the store as a whole lacks room. The store logs the client's address.
// rangefeed_store_refusals_total counts all this by reason: connection_full, store_full, too_many_calls, cut_off_stalled and
// cut_off_flooding, beside admission's shed, queue_full and too_many_locks. "rangefeed status" shows the rate and the main
// reason.
//
// Locks have limits of their own, which --max-txn-keys and --max-txn-size change. Every replica keeps its locks in memory,
// values and all, with about 150 bytes more for each, and a few hundred for each transaction. Allow for eight times
// --max-txn-size, which a store reaches only if it is attacked. Each restart or change of leader during the attack can add
// it once more, until the store leads about fifteen times as much. With 309 MB in locks, stores took about 850 MiB, and up
// to 1,063 MiB while those committed.
//
// The whole process stays within --memory until an absent peer or its clients raise its live heap to over half of that. It
// may then take one and a half times its live heap, plus its stacks and about 100 MiB. The store sets the soft limit of Go's
// collector accordingly, unless GOMEMLIMIT is set. The live heap is what package store lists, and what clients add:
//
// What clients add, and at most:
//
//   - Requests: 640 MiB. A write that is being replicated has copies, which are not charged.
//   - Replies: 256 MiB, and a second copy of each while it is encoded.
//   - Running reads: 96, each with up to three copies of a value before it is charged: 1,152 MiB.
//   - Refusals: 128 MiB.
//   - Locks: 300 MiB at the default limits, and 100 MiB more if each is a transaction of its own. Restarts during an attack
//     can nearly double that. A follower cannot refuse, so each peer that leads some of its ranges can add as much.
//   - Open calls: About 64 KiB each: 1 GiB.
//   - Requests that a store which is short of CPU has yet to read: 256 MiB and a frame for each connection, which take up to
//     twice that if the frames are tiny. A connection that has as much as is left of it waits in its socket.
//   - Headers, health calls and unread errors: 256 MiB.
//   - Connections: About 64 KiB each: 1 GiB at the default --max-connections.
//
// Clients that read none of their replies took a store to about 1.1 GiB, on 10 connections or on 1,000. With huge prewrites
// and 16,000 idle calls as well, it reached 1.8 GiB. Reaching every limit at once would take it to about 9 GiB (estimate),
// so give 12 GiB to a store whose clients you do not trust.
package memaccount
