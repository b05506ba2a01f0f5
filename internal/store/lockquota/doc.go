// Package lockquota decides which prewrites a store has room for. It bounds the size of
// the locks (quota.go and last.go) and the number of open transactions (open.go),
// in such a way that no writer can use up the room of the others.
//
// It is not safe for concurrent use.
//
// # The limits
//
// The checkpoint cannot pass a commit until all its locks have become versions and have reached capture. So a store refuses
// locks that it could not end in time. A lock's size is that of its key, its value and its transaction's primary key.
//
//   - Locks of: One transaction in one range. At most: 32,768 keys (--max-txn-keys) and 32 MiB (--max-txn-size). Beyond
//     that, the prewrite gets: An abort error that names the limit and its flag.
//   - Locks of: All transactions on one store, in all its replicas. At most: Three times that, and 512 keys and 512 KiB for
//     the small ones that come and go. Beyond that, the prewrite gets: A retryable error that does the same.
//   - Locks of: One writer, while the store has 4,096 open transactions or more. At most: 64 more transactions at a time.
//     Beyond that, the prewrite gets: A retryable error.
//
// A transaction that is within the first limit as a whole is never refused for it, however its keys are spread. The second
// has room for eight transactions of 10,000 rows of 1 KB. A store that is full still serves small transactions, out of its
// reserves.
//
// # When a store has too many open transactions
//
// A store must push each old transaction again and again, so it limits their number. Once it has 4,096 open, each writer may
// open only 64 more at a time, and none whose primary's range has not answered for 3 s. Up to 1,024 that already wait for
// such a range do not count.
//
// A transaction counts towards the 4,096 once for each replica in which it has locks, but only once towards its writer's 64.
// One that has a lock in a range may always take more there. To allow more, raise --max-txn-keys: the store takes one open
// transaction for every eight keys of that limit.
//
// # When a store is full of locks
//
// These rules keep one client from locking out the others. Below, the limit is that of one transaction in one range. A small
// transaction has up to 128 keys and 128 KiB in a range, and a brief lock's time to live ends within half a minute.
//
//   - Room: Ordinary. Size: Three times the limit. Who may use it: Anybody.
//   - Room: The reserve's first half. Size: Half the limit. Who may use it: Small transactions. No writer may hold more than
//     512 keys and 512 KiB of the reserve.
//   - Room: The reserve's second half. Size: Half the limit. Who may use it: The same, with brief locks only. So it is free
//     again soon after a client that passed for many writers has gone.
//   - Room: The last reserve. Size: The limit. Who may use it: Small transactions that the reserve has no room for, with any
//     time to live. No host gets over an eighth.
//
// So a client that fills the store and never lets go stops only large transactions, and its own small ones. If it passes for
// many writers, it still needs eight hosts to stop the small transactions of any other host.
//
// While the second half is in use, the store refuses a prewrite that is not brief as retryable, unless the last reserve
// takes it. A heartbeat then gets half a minute or what it had before, and its reply says which. These locks do not count
// against that half:
//
//   - Those with over a minute left, and those that were taken before the half came into use, even if other leaders have
//     given the store more of them than it has room for.
//   - Secondaries that are five seconds old and past their own time to live, since a secondary lives as long as its primary.
//     They are excused up to the limit. Beyond that, once a small transaction has been refused for want of room, the store
//     rolls back their primaries if those have over a minute left.
//
// The last reserve counts only the locks that this store has admitted as leader, so it is whole again after each restart and
// on each new leader. A store that leads twelve times the limit admits nothing to it.
//
// Old locks leave room for a large transaction with brief locks. Against it, locks that have been held for a minute count as
// twice the limit at most, until there are four times the limit of them. With all these allowances in use, a store holds
// eight times the limit.
//
// Every other time to live is honoured. So the locks of a writer that has gone can keep out large transactions that are not
// brief for up to an hour, unless an operator ends them.
package lockquota
