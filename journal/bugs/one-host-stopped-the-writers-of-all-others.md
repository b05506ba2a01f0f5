# One host stopped the writers of all others

**Symptom.** In plaintext, one process with 64 connections kept every other writer from a store. With 32 it kept out TiKV's Java client for an hour after it had gone, since that client asks for an hour to live.
A writer with a single name did the same by filling the store through the leaders of several of its ranges.

**Cause.** [The reserve](one-writer-used-up-the-reserve.md) is shared out by writer, and a connection costs nothing. And all of a store's locks count against it, even those that other leaders have let in.

**Fix.** What the reserve has no room for may borrow from a last reserve, of one more transaction's limit and for any time to live. No host gets over an eighth of it, and only the store's own loans count.
A writer's share covers both. A loan stands until its transaction has no lock in any of the store's replicas, so a split repays nothing. A move or a restart does, so a store that leads twelve times the limit lends no more.

We did not share out the reserve itself by host, because a few connections would then have stopped the other writers on the same host. As it is, nothing is refused that was let in before.

**Cost.** A store may take 32,768 more locks, or 32 MiB. While the last reserve refuses, the store walks its open transactions up to ten times a second.

**Left.** A writer with eight hosts and enough names, or with enough names on its victim's own host, can still keep the store full while it stays. No fix is possible where names are free. Each of its transactions looks like the
first of a new, honest writer, which the store must take and may not roll back, and memory is finite. A finer share would only raise the number eight, at the price of the writers that share a host or a proxy.

**Tests.** `quota_origin_test.go` in `internal/store/replica`, and on real processes `TestNoNumberOfConnectionsFromOneHostStopsAWriterOnAnother`.
`TestAWriterThatStaysAndPassesForManyDoesNotStopTheOthers`, which now has eight hosts, is expected to fail.
