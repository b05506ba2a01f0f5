# Checking that no writer holds the feed

`verify` had passed millions of commits at `01b9cb4`, and yet one late commit ended every capture node, and eight large
transactions hung the stores. All of its writers kept to the protocol, were small, and met no hot key. And no check had a
limit on time but a minute's patience.

## What became of a torn transaction

A client that commits a secondary out of turn may tear its own transaction, so its primary no longer says what was committed.

- *Leave such keys out of the check.* Then nothing would show that the feed, the audit and the store disagree about them, which was the bug.
- *Believe the replies.* ResolveLock succeeds when there is no lock left, and a lost reply says nothing.
- *Ask the store about each key,* and hold everything else to that. We chose this. `strays-contained` then checks that the store's
  answer is one that an accepted request asked for.

## A limit on time that a busy machine cannot break

Promise 12 allows two seconds, and tests must pass on two busy cores.

- *The wall clock* fails whenever the machine stalls.
- *A multiple of the run's own calm lag* has nothing to do with two seconds on a quick machine, and misses a stall that begins later.
- *A count of an innocent client's commits* never runs out if the attack stops that client too.
- *The innocent client's time,* with each commit counting for at most 100 ms and given up after a second. We chose this. It is the wall
  clock while commits are quick, and at worst ten times slower. Its weakness is that an attack which slows every commit is judged more leniently.
  `rangefeed bench` measures by the wall clock.

The usual load cannot be the baseline for calm: its dead clients that send no `min_commit_ts` each hold the checkpoint for a second. Nor can
the load go on after the faults, because promise 10 demands recovery with no writes. So the trial is a second part of the run, with a load of its own.

## Against the store of `01b9cb4`

One run each of `verify --seed 1 --duration 5s --patience 25s --faults reshape --hostile NAME`, on 32 shared cores at a load of 50 to 140.
The run without hostile writers had the default faults.

| Writer | Longest hold: the checker's clock, the wall's | Checks broken |
|---|---|---|
| none | under one commit | none |
| `distant` | 0.47 s, 0.47 s | none |
| `endless-ttl` | 0.96 s, 0.96 s | none |
| `overtaken` | 4.03 s, 4.03 s: until it was rolled back | `no-writer-holds` |
| `flood` | 4.46 s, 4.50 s: until it stopped | `no-writer-holds` |
| `large` | 20.7 s, 31.3 s | `no-writer-holds` |
| `hot-key` | 17.9 s, 26.6 s | `no-writer-holds`, `returns-to-calm` |
| `future` | under one commit | `future-refused`, `complete` and nine more |
| `out-of-turn` | both capture nodes ended | `no-node-stops`, `closed-stays-closed` and others |

## What the attacks on real nodes found

[`internal/lab/hostile`](../internal/lab/hostile) has them. We had guessed that refusing a client's late commit would be enough, and that
bounding a stream's replies would bound memory. That store also failed these:

- **The store itself committed below its resolved timestamp,** when it finished a lock that was taken after its primary's commit, or the
  other locks of a transaction whose client had committed one secondary at a later timestamp.
- **A commit of two keys took the old timestamp** of the one that was already committed.
- **Memory passed 1.5 GiB** through unread unary replies, many streams or connections, idle streams, messages that never end, requests
  of millions of empty elements (on control too), replies that name a 4 KiB primary for each of 50,000 locks, and locks that are never released.
- **One ResolveLock of 2 MB stopped a store's loop for over a minute,** by naming many transactions and many keys. So did scans of many locks
  that named many transactions as resolved.

## Stolen time, and the pace of a large commit

On a virtual machine, the host can take a core from a thread that the kernel takes to be running. That shows nowhere in the thread's waiting, so the trial excused none of it.
One failure in CI had calls of pushes [about ten times slower than on a quiet machine](bugs/a-call-of-pushes-outlasted-its-time-limit.md), if its cause was the one that we reproduced, while the machine was said to have taken a twentieth.
For two hours the trial counted the stolen share of its cores' time as the machine's. A reviewer found that weaker: with a quarter stolen, it admits 2.67 s where two are promised, and the one cause that we had found lay in the product.
So we took that out again. The trial now only prints what was stolen, and what the capture nodes say held them.

In the same run the largest transactions held the checkpoint for 3.45 s, where a quiet machine needs 1.2. We do not know why. A large commit is paced by ticks, so we guessed that late ticks slow it, and tried a pace by the clock, and that with three times the bytes too.
On eight cores at a load of 250, the first three such commits reached a sparse reader in 3.2 to 6.7 s before, and in 4.3 to 7.9 and 3.5 to 4.7 s with those changes. That decides nothing, since the cores were the limit, so the pace stays.
