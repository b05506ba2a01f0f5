# Hot keys

**Problem.** With 400 transactions a second on one key, the stock client committed two of them, and the whole cluster's checkpoint stayed seconds old after they stopped. Four things fed each other:

1. Each loser's rollback was a Raft entry that latched the key, so the winner's commit waited behind all of them.
2. Each loser that met the lock pushed the winner past its commit timestamp.
3. Losers kept their other locks while they backed off, and those stopped others in turn.
4. Every waiting request was tried again after every entry.

## What was built

| For | Change |
|---|---|
| 1 | A latch is on a key *for a transaction*. Only new locks keep everyone out. And a commit since a loser began bars its prewrite for good, so its rollback needs no record |
| 2 | [Every push leaves the writer its leeway](pushing.md#the-third-design) |
| 3 | A prewrite waits in the store for an older transaction's young lock, and then mostly gets a plain conflict. Of those that meet an old lock, only the four newest are told to wait |
| 4 | A request waits for one latch, and is woken by its release |

That leaves the losers' own cost. A thousand writers that begin again at once would write and roll back more locks than the cluster can carry. So the replies for one key go
out at 400 a second, each held for at most 1.5 s, which is within our own client's timeout. One more goes whenever the key is freed, since the next winner must begin after that commit.

Why four: suppose that a dead client's lock stops a key for 3 s, on Zipf keys whose hottest is written 100 times a second. By our estimate each blocked transaction then leads to three more if all wait,
and to about half of one if four do. We did not measure other values.

## Figures

The reference load on 32 cores, with stock clients on the hot key. One run each, with windows of 10 s.

| | Before (`1c37997`) | After (`a29eced`) |
|---|---|---|
| One writer alone, commits/s | 53 | 58 |
| 400 a second: commits/s; lag p99, ms | 1.8; 38,158 | 57; 84 |
| 1,000 writers: commits/s; lag p99, ms | 0; 30,541 | 45; 100 |
| Other writers' commit p99 then, against before | 2.55 times | 1.09 times |
| Back to calm | never | at once |

[past-runs.md](past-runs.md#awkward-writers) has longer runs.
