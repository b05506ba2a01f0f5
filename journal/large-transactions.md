# Transactions larger than capture's memory

Such transactions now need [raised limits](lock-limits.md), and locks' values are no longer read back from the disk.

**Problem.** One transaction of 640 MiB filled the stores' memtables faster than they were flushed. At the reference load
that cost 11,672 elections, 10.8 s of lag and a commit p99 of 13 s. Large writes were then paced at 64 MB/s a store, after
which the transaction did not commit: its heartbeats waited behind its own prewrites.

**What changed.**

- The load generator keeps 2 MiB of large calls in flight to a store, and small calls pass them.
- A commit is written once and a prewrite twice, so commits, which the checkpoint waits for, get twice the pace.
- A late tick makes large writes rest for as long again. Three builds ran side by side at a load average of 165. Those
  without this had 1,792 and 145 elections. The one with it had none, and took 60 s over its prewrites, not 45 to 50.
- Saved locks are read back with one iterator, and 4,096 are finished in a step.
- Three bugs: the stock client [waited for splits](bugs/stock-client-waited-for-splits.md), small transactions
  [walked a million locks](bugs/small-transactions-walked-a-million-locks.md), and a live transaction
  [was rolled back](bugs/live-huge-transaction-was-rolled-back.md).

**What failed.** Saving locks four times as often while large entries arrive (`0a26f9d`) was meant to keep each save
short. With values of 4 MiB it saved after every one, and their commit took 37 to 39 s, against 18 s without it.

**Measured** on a shared 32-core machine, on disk. Each transaction committed at its first try, and came whole out of the
feed to three consumers. Capture's budget was 512 MiB.

| Scenario | Beside | Load average | Capture, MiB | Greatest lag | Others' commit p99, before and during | Elections |
|---|---|---|---|---|---|---|
| `huge-transaction`, 3 stores, with only the first change above | 2,000 commits/s | 90 to 130 | 416 | 12.8 s | 64, 146 ms | none |
| `huge-transaction`, 9 stores, with the early saves | 20,000 commits/s | 48 | 417 | 7.3 s | 88, 8,243 ms | 32 |
| `million-keys`, committed in 12 s | 200 commits/s on the same range | 35 | 339 | 22 s | 15, 608 ms | none |
| `largest-values`, committed in 18 s | the same | 35 | 419 | 15 s | 18, 849 ms | none |

**What is still wrong.** Others do notice. The checkpoint cannot pass the transaction until all of it has been committed
and sent. At the reference load, on a machine with no core to spare, the other writers fell to half their rate for 15 s;
that has not been measured again since the early saves were removed. A store held up to 1.8 GiB for the largest values,
since nothing bounds the sum of what a client's connections have sent. Writing a large value once, and committing only a
pointer to it, would remove most of the work, and has not been tried.
