# A limit on locks, and requests that cost more than they paid

## The limit

**Problem.** A store took up to 1 GiB of locked keys and any amount of values. It kept 640 MiB of those values in memory and read the rest
back at their commit, and each arriving snapshot reserved a share of that memory. Promise 12 [still failed](bugs/large-transactions-overstepped-the-promise.md).

**Options.**

- *Write a value once, and commit a pointer to it.* That would make a commit cheaper, but the feed must still send every byte, and a million
  tiny keys would gain nothing. Not built.
- *A limit for each transaction alone.* A client would then run a hundred of them.
- *A limit for each store alone.* One client could fill it and stop everyone, and a transaction that can never fit would be told to try again.
- **Both, with a reserve.** [The guarantees](../docs/writing.md#how-large-a-transaction-may-be) have the numbers. A store cannot see a whole transaction, so that limit is for each range.

The old limit also refused the largest holders first, and then whole ranges. But a client gets past any rule about transactions by making them smaller,
until they look like everyone else's. So the reserve is shared out by connection. Only locks taken while the store is full are counted, so that a program
with one large transaction and many small ones on the same connection keeps the small ones. A writer that opens many connections can still use the reserve up.
Stopping that would take a quota for each certificate, or rolling back transactions that were promised a time to live.

Refusals are key errors. `ServerIsBusy` would make the stock client wait while it keeps its other locks, so that large transactions would wait for each other,
and its caller would never see the reason. Locks that are proposed and not yet applied count too, or parallel prewrites would pass the limit.

**What went:** dropping and reading back values, the memory reserved for snapshots, the three tiers of refusal, and the limit on old transactions. The index of locks stays, since a
B-tree would have to move half of them one by one at a split. With the quota and the markers below, the store has about 130 lines more than before, and not fewer as we had hoped.

## The pace

At the old pace for bulk writes, 150 MB/s, eight transactions of 10 MB kept their stores' loops busy for most of each tick. After a move the new leader could look sick
and hand its ranges over amid the commit, and then the feed had to catch up from the disk.

`rangefeed bench --scenario large-move` and `large-split`, with `--stores 6 --rate 1000 --ranges 60 --duration 10s` (8 to 12 s in the first row). The promise allows 2.8 s.
**The machine was busy,** with a load average of 45 to 190 on 32 cores, so the ratios are rough. No run had an election.

| Pace | Greatest checkpoint age, ms: move | split | Others' commit p99, against before: move | split | Runs with hand-overs |
|---|---|---|---|---|---|
| 150 MB/s | 1,431; 2,581; 2,657 | 597; 875 | 5.9; 6.6; 4.2 | 9.0; 4.3 | 2 of the 3 moves |
| 75 MB/s | 1,774 | 1,001 | 6.4 | 1.8 | none |
| 50 MB/s | 1,846 | 468 | 2.0 | 2.2 | none |
| **50 MB/s only in a range with over 1 MiB of locks** | 1,890; 1,894; 1,852 | 1,581; 980 | 1.8; 2.2; 2.9 | 4.0; 2.4 | none |

The last leaves smaller bulk writes their speed. A store that is full, reserve and all, ends its locks at that pace in 2.6 s, where 3.3 are allowed.

Then with nine stores, `--rate 5000 --ranges 300`. Each row is one run, with a clean history. The p99 is over the window, which is longer than the 4 to 7 s for which the transactions were open.

| | Load average | Window | Greatest checkpoint age, ms | Elections | Others' commit p99, ms: before, during |
|---|---|---|---|---|---|
| Move | 24 to 30 | 30 s | 1,712 | 0 | 27, 24 |
| Split | 24 | 30 s | 1,059 | 0 | 18, 24 |
| Move | 61 to 116 | 30 s | **2,905** | 0 | 48, **143** |
| Split | 111 | 30 s | 768 | 0 | 41, 64 |
| Move | 56 to 140 | 10 s | 2,368 | 0 | 48, **198** |
| Move | 204 to 240 | 10 s | 2,736 | 0 | 54, **135** |
| Move | 91 to 116 | 10 s | **3,935** | 0 | 90, **275** |
| Split | 116 to 136 | 10 s | **3,448** | **2** | 96, **588** |

So the promise held, and the others' p99 less than doubled, in the two runs that had cores to spare. With several times more work than cores, neither could be relied on.
The reference load has not been run, nor a machine of four cores. Letting commits go at 75 MB/s gave 1,337 ms in a calmer run, and 2,515 and 2,825 in busy ones, which decided nothing.

With raised limits, at a load average of about 150, `million-keys` held the checkpoint for 10.6 s and `largest-values` for 14.4. Neither had an election, and no store took over 1.1 GiB.

At the reference load, on 32 cores that ran nothing else, three runs each at `a10ee41` gave:

| | Greatest checkpoint age, ms | Others' commit p99, against before | Elections |
|---|---|---|---|
| Split | 1,230; 925; 943 | 0.4; 1.2; 1.3 | none |
| Move | 3,835; 2,586; 2,343 | 13.5; 2.8; 2.4 | 1; 0; 0 |

In the first run of each, the machine's CPUs waited 356 s for their host's, and the move tipped the cluster into an overload with hand-overs.
The move misses the goal of twice the p99. It copies all the locks in a snapshot, and then commits them on loops that are already two thirds busy. The table
above shows the trade: a slower pace spares other writers, but ending 80 MB at 50 MB/s already takes 1.6 of the 2.8 s that the promise allows.

## Cheap requests after a build-up

Three bugs had one shape: a client builds something up, and then each small request does work in proportion to it. We read every command for more.

| What is built up | What it made dear | Now |
|---|---|---|
| A large primary | [Heartbeats](bugs/heartbeats-saved-their-primarys-value.md) | The time to live is saved apart |
| Rollback records | [Pushes](bugs/pushes-walked-a-flood-of-rollbacks.md), inserts, reads, late commits, the feed's scans | They are markers, apart from the changes, and found by a seek |
| Commits that only lock a key | [Inserts and reads](bugs/small-requests-read-without-limit-on-the-loop.md) | They are markers too |
| A large committed value | Every question about its key's history | The start timestamp is in the engine's key, which costs about 5 bytes a version |
| Locks under a long primary | A prewrite that meets them | Its refusal is bounded in bytes |
| Many locks | A scan or split on the loop; committing many large primaries at once | The limit bounds them |

Markers could have followed each key's changes, and shared their iterator. But a scan would then still step over keys that have nothing else, and a rollback of
32,768 keys is one request. The price of keeping them apart is a second iterator for a request that has to read, which most prewrites do not.

**Left.** A scan steps over deleted keys until they are collected, and Pebble steps over collected versions until it has compacted them. A rollback with a very old start
makes its range due for another sweep, which is paced. A call of pushes is bounded by their number, and not by the length of their primaries.
