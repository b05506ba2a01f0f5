# Many connections can open too many transactions

**Symptom.** In plaintext, one process opened 135,000 transactions of one key each, 64 on each connection. Pushing them took a core of a store, and the checkpoint was up to 5.3 s old.
With [the room beside old locks](old-locks-kept-large-transactions-out.md) it got to over 200,000, and 6.2 s. Six nodes shared four cores. Another host's small transactions all committed, and no store passed 370 MiB.

**Cause.** [A crowd](nothing-bounded-the-open-transactions.md) bounds each writer, and only the quota of locks bounds them all. That allows 131,072 before any lock is old.

**Fixed in part.** At each tick the store also went through all the transactions of every idle writer, to see whether it could forget that writer. It now does so every two seconds.
With a core for each store, and the attack `crowd` of `internal/lab/surge` on 3,000 connections, 62,000 open transactions held the checkpoint for 1.8 s before that. Afterwards 119,000 held it for 2.6 s. Those are single runs.

**Tried, and undone.** We built a bound. Past 12,288 open transactions each needed a place, of which a writer got 512, a host 5,120, and all together eight hosts' shares. One host could then leave 16,376 open, and sixteen 52,207,
and the checkpoint was at most 0.4 and 0.9 s old. But with about 210 connections a writer could use up its host's places, make those locks last, and leave. No new transaction of that host got in for an hour, where brief ones now do after half a minute.
With eight hosts that stopped everybody. To evict such locks would break a time to live after 1,024 of them. We think that either is worse than a checkpoint that is some seconds old.

To charge each transaction at least eight keys of the quota would also bound the crowd. But it would refuse a small transaction that is spread over a hundred ranges, which a full store has promised to take.

**Cost.** An idle writer is forgotten up to two seconds later.

**Tests.** `TestTheTransactionsOfAnIdleWriterAreNotLookedAtInEveryTick` shows the fix. `TestNewConnectionsCannotOpenEverMoreTransactions` is expected to fail.
