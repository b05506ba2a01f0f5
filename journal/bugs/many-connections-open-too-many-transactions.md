# Many connections can open too many transactions

**Symptom.** In plaintext, one process opened 135,000 transactions of one key each, 64 on each connection. Pushing them took a core of a store, and the checkpoint was up to 5.3 s old.
With [the room beside old locks](old-locks-kept-large-transactions-out.md) it got to over 200,000, and 6.2 s. Six nodes shared four cores. Another host's small transactions all committed, and no store passed 370 MiB.

**Cause.** [A crowd](nothing-bounded-the-open-transactions.md) bounds each writer, and only the quota of locks bounds them all. That allows 131,072 before any lock is old.

**Still open.** We have considered two fixes, and tried neither. A bound for each host would let locks of an hour keep out even the brief transactions of that host. To charge each transaction at least eight keys
of the quota would bound the crowd, but would refuse a small transaction that is spread over a hundred ranges, which a full store has promised to take.

**Test.** `TestNewConnectionsCannotOpenEverMoreTransactions` is expected to fail.
