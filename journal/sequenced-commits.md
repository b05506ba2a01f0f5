# Sequenced commits

A sequenced commit takes four round trips in place of eleven, and its locks do not hold the checkpoint. This entry records
the protocol, the trials of a prototype, what changed when the store was built, and the model in
[`internal/lab/commitmodel`](../internal/lab/commitmodel). [The manual](../docs/writing.md#the-two-commit-protocols) describes the result.

Both protocols stand behind one call, and the cluster tells writers which to use. Sequenced commits are the default only
where they win on p99, in calm and through faults.

## The problem

A store announces a watermark after it receives a *fence*, which is a recent timestamp from the oracle. A two-phase lock
holds that watermark for all its life, because the store cannot know whether the client has already taken a commit
timestamp. That life is long: a commit takes eleven round trips, counting the oracle's own rounds and the waits for
earlier batches. With 12 ms round trips, the median steps took 37 ms (start timestamp), 27 (prewrites), 44 (commit
timestamp), 25 (primary) and 25 (secondaries). Long locks also limit one hot key to 25 commits a second.

## The protocol

The oracle sends the commit timestamp to the stores, in order with their fences. A store that has fence F then knows of
every commit up to F, so its other locks need not hold the watermark.

A **session** is one connection from a store to one epoch of the oracle. It loses and reorders nothing, and never resumes.

1. **Send.** The client sends one **part** to each range's leader, 64 at most. A part's lowest locked key is its
   **anchor**. Every part lists all anchors. The transaction is named by its start timestamp and a **digest**, which
   the store computes from that list and the client's certificate.
2. **Lock.** The leader checks for conflicts as today, and replicates the locks with the list. Meanwhile the oracle
   begins a round that confirms that it is still in office.
3. **Vote.** When the leader has applied its own locks in the same term, it votes once. The vote carries a **floor**,
   the highest fence that the store has heard of. A refusal is a vote against.
4. **Stamp.** With all votes and a confirmed round, the oracle takes a timestamp T and sends it to each voter. It
   **drops** the votes instead if one is against, if a part is late, or if T is not above the start and every floor.
   It stores nothing.
5. **Commit.** Each leader holds its watermark below T and replicates the commit, with the digest as the anchor's
   **signature**. It then publishes the change and answers. The first answer acknowledges the transaction.

That is four round trips, and half of one more to the checkpoint. **A transaction has committed once any anchor's
commit is replicated.**

**Recovery.** A part is **sealed** when its leader changes, its session breaks after its vote, its range freezes for a
merge or a transfer, or another part asks about it. It forgets any stamp, holds the watermark as a two-phase lock does,
and asks every other anchor. If one has committed at T, it commits at T. If none has, it rolls back. No client is needed
after the send. A client that loses its answer resends the part, or sends a cancel, which bars the anchor or returns the outcome.

### The rules

Each is a `Rule` in the model, with a test that the search finds a broken promise without it.
`go test ./internal/lab/commitmodel -v -run Needed/QuestionSeals` prints the steps for one. They are not the shortest.
All but two are also [planted as bugs](planted-bugs.md) in the product.

| Rule | What the product must do | Without it |
|---|---|---|
| `OnlyProposerVotes` | A leader never votes for an inherited lock. | Parts disagree |
| `VoteCarriesFloor` | A stamp is above every fence that a voter had heard of. | Late change |
| `UnvotedPartExpires` | A part that cannot vote is rolled back. | Stuck lock |
| `StampNeedsRound` | The oracle stamps only after a round that began after the send. | Timestamps go back |
| `LateVotesAreDropped` | The oracle answers every vote. | Stuck lock |
| `StampPrecedesFence` | No fence overtakes a stamp in a session. | Late change |
| `OnlySessionFences` | During a session, no other fence leads to a watermark. | Late change |
| `ReadAwaitsSession` | A read passes a part that has voted only up to the session's fence. | Late change |
| `PublishAfterRaft` | A stamp is published only once its commit is replicated. | Two outcomes |
| `SealedPartHolds` | A sealed part, inherited or not, holds the watermark. | Late change |
| `RollbackHoldsToTheEnd` | A recovered part holds it until the rollback is applied. | Late change |
| `BrokenSessionSeals` | A broken session seals the parts that voted in it. | Stuck lock |
| `NewTermSeals` | A stamp does not outlive its leader's term. | Parts disagree |
| `QuestionSeals` | A locked anchor seals itself before it answers. | Parts disagree |
| `BusyAnchorDefers` | With its stamp in flight, it says to ask again. | Parts disagree |
| `AbsentAnchorIsBarred` | An absent anchor replicates a rollback record first, unless a conflict or the horizon bars it. | Parts disagree |
| `DigestsMustMatch` | A commit counts only with the asker's digest. | Two outcomes |
| `UnsignedIsForeign` | A commit with no signature never counts, even below the horizon. | Late change |
| `LeftoverLockIsSealed` | A lock that outlives its anchor is pushed like any secondary. | Stuck lock |
| `LocksExclude` | A key has one lock at most, of either protocol. | Lost update |
| `NewerVersionBars` | A transaction that has read cannot lock a key written since its start. | Lost update |
| `TwoPhaseLockHolds` | A two-phase lock holds the watermark during a session too. | Late change |
| `BlindNeedsRollback` | A newer version does not bar a blind part, so its rollback record is always written. | Parts disagree |
| `FindBySignature` | A question searches all versions for the signature. | Parts disagree |
| `FloorCoversVersion` | A vote's floor is at least the newest version of the part's keys. | Lost update |
| `SharersCommitInOrder` | A commit waits while another lock on its key might commit lower, and later in the log. | Versions out of order |
| `StampsAscend` | A session delivers its stamps in order. | Versions out of order |
| `VoidableCommitIsAwaited` | A commit does not follow a lower one into the log if a split may void that one. | Versions out of order |
| `QuestionSealsWaitingStamp` | A question seals an anchor whose stamp is not yet in flight. | Stuck lock |
| `DecidedSharerHasItsStamp` | A sharer that has recovered is ordered by its commit, and not by a bound that a merge may lower. | Stuck lock |

A late change is one at or below a watermark, or a read, that lacked it.

The last eight rules are for **blind** transactions, which have read nothing. Their parts share a lock, or queue behind it, instead of
conflicting, which is the cure for a hot key. `FloorCoversVersion` was not in the first design. The oracle confirms its
round and is replaced while a blind part queues. The lock's holder commits with a timestamp of the new oracle. The part
then locks, votes in its old session, and is stamped below the version that it should overwrite.

### What a review of the prototype broke

| Fault | Fix | In the model |
|---|---|---|
| A range split between a part's locks and merged again as the stamp came. One lock was left, and froze the checkpoint. | Seal whatever outlives its anchor. | `LeftoverLockIsSealed` |
| A lying client committed a listed anchor in two phases. Recovery trusted any commit below the horizon, and the store panicked. | Count such a commit as foreign. | `UnsignedIsForeign` |
| Two lists with the same 63-bit digest took 46 s of CPU to find. | Use 256 bits in locks and signatures, and at least 128 in votes. | Only its effect, as `DigestsMustMatch` |
| A part on a store with no session was still locked after 130 s. | Relay sessions through other control nodes, refuse parts while there is none, and roll back old parts that have not voted. | The last, as `UnvotedPartExpires` |
| An anchor that was a `CheckNotExists` took no lock, and panicked its store. | The anchor must be a locked key. | No: every anchor is locked |

An earlier model had passed 239 million states and missed all five. Its collection erased versions that a store keeps,
its sessions always reopened, and its splits only sealed. More states did not make up for wrong assumptions.

## The trials of the prototype

Times are in ms, and each is the median of three runs of the prototype or of the two-phase protocol. Every history was clean.

**Six stores, 12 ms round trips, 1,000 commits a second,** in 10 s runs on seven cores of a busy machine, with data in
memory. Each row adds one change. Times are p50 / p99.

| | Commit | Lag | Send to checkpoint | Stores' µs a commit |
|---|---|---|---|---|
| Two-phase | 135 / 330 | 86 / 134 | 225 / 432 | 1,467 |
| The oracle pushes fences | 134 / 377 | 84 / 153 | 220 / 475 | 2,006 |
| Votes and stamps | 101 / 212 | 7.4 / 14 | 109 / 220 | 2,124 |
| The oracle's round overlaps the lock | 89 / 198 | 7.4 / 14 | 96 / 206 | 2,029 |
| The start is taken beforehand | 51 / 158 | 8.6 / 16 | 60 / 167 | 3,073 |
| One-entry commits, paced batches | 52 / 163 | 8.6 / 17 | 61 / 174 | 2,932 |

**The gain needs every writer to use the new call.** With 1% of two-phase transactions, p99 lag was 99. Letting blind
writes queue took the p99 from send to checkpoint from 174 to 92, in one quick trial.

**The reference load of `rangefeed bench`,** on 32 cores and on disk. Ranges are in brackets. One run lost a fifth of its
time to its host, and gave the worst figures of the second and third rows.

| | Lag p99 | Commit p99 | Stores' µs a commit |
|---|---|---|---|
| `ee6a5eae` | 85 (83–174) | 61 (57–125) | 725 |
| Prototype with local speed-ups, two-phase | 57 (50–76) | 43 (40–58) | 500 |
| The same, sequenced | 29 (23–468) | 35 (32–247) | 525 |
| With a leaner Raft in place of etcd/raft, two-phase | 29 (26–40) | 27 (23–45) | 375 |
| The same, sequenced | 11 (11–14) | 21 (20–23) | 420 |

**400 stores,** 40,000 ranges and 20,000 commits a second, on shared VMs, with the leaner Raft. Lags include an allowance
for clocks, of 11 to 14 in the first row and 31 to 39 in the second.

| | Lag p50 | Lag p99 | Send to checkpoint p50 | Its p99 | Lag p99, oracle frozen | Rack frozen |
|---|---|---|---|---|---|---|
| Two-phase | 167 | 330 (284–351) | 284 | 575 (455–581) | 492 (327–622) | 545 (502–585) |
| Sequenced | 113 | 319 (225–989) | 182 | 444 (431–1,201) | 773 (668–1,017) | 675 (480–800) |

So at size the prototype takes a third off the median, **does not move p99 lag, and is worse through faults.** When the
oracle fails, the last 130 ms of votes are in doubt, and each such part holds the checkpoint until its questions are
answered. At 250,000 commits a second that would be about 65,000 parts.

With 100 stores crowded on 32 cores, at 8,000 commits a second, it was **worse than `ee6a5eae`**: p99 lag was 713
(607–812) against 284 (235–1,087), and commit p99 was 7 s. The cause was not found. The two cliffs are the suspects.

### The two cliffs

1. **Fixed timeouts.** A part that is a second late aborts its transaction, and then stays locked for another second.
   Commit p99 on 1,008 stores is already 3.8 s. Timeouts must follow the usual delays, and the oracle must remember its
   drops, so that it can refuse a late part at once.
2. **The oracle's unbounded inbox.** A starved oracle stamped under 16% of the offered load in 11 of 12 runs, with
   stores that never backed off, and fences waited behind the votes. Each session needs a window of votes, refusals
   included, and a store must refuse parts beyond the window before it locks them. With enough CPU, the oracle stamped
   250,000 commits a second for 400 simulated stores, on 2.4 cores.

### What was rejected

- **Pushed fences alone** gained nothing, and cost a third more CPU.
- **Committing a one-part transaction in one entry** saved 5% of proposals, but breaks the rule that a lock votes once.
- **A coordinating store** would leave nothing in doubt when the oracle fails. But it would send about 750,000 messages a
  second between all pairs of stores, and its locks would still hold the watermark. It was not built.
- **Parallel commit** should also take four round trips, but its locks hold the watermark too. It was not built.

## What changed when the store was built

`store/parts` keeps the session and each leader's progress, and `store/txn` has the locks (`part.go` and `anchor.go`).

- **The right to act on a stamp belongs to the anchor's lock,** and not to all the part's locks. So whatever a split parts from
  the anchor, or a merge brings back too late, is an ordinary secondary with no further rule. That removes the review's first fault.
- **A commit is recorded under the transaction's start.** The model searches all versions for a signature, which on a hot key is
  unbounded work on the store's loop. The marker `mvcc.Stamp` is found by one seek, and stays until the horizon passes the commit.
- **The two protocols cannot name each other's locks or commits.** A two-phase command sees a part's lock as another
  transaction's, and a part's versions have no start. The first cancel wrote an ordinary rollback, and so could free a two-phase
  lock with the same start.
- **"Dropped" is final, so it always has a rollback record.** A blind part that gave way to a younger lock was first told
  "dropped" with no record. A lost copy of it could still have committed.
- **Questions skip the pusher's ration and its tick,** and need no timestamp. A store leaves a silent session after about 150 ms,
  so recovery runs while the oracle is being replaced. Relaying questions through the new session, as first planned, would wait for it.
- **Anchors do not count as open transactions,** as the review had asked. One honest transaction of 64 parts would then make three stores
  crowded. Wide transactions have a limit of their own. Near it, 600 abandoned parts with 64 anchors each, and a transfer, held the checkpoint for 1.0 s in one run.

The simulation found two faults that no model had. A range was not watched while a part's locks were in flight, so
the watermark passed its stamp. And a store went on recovering a part that a merge had given to another leader.

### Hot keys: sharing in place of a queue

A lock lives for three round trips: its own replication, the vote, and the commit. So with 12 ms round trips a queue
of blind parts could take at most 27 writes a second, or 41 if each lock followed the last commit into the log. Neither was built.

Blind parts have no reason to exclude each other, so they now **share** a key. Each takes its own lock and votes, and the oracle's
stamps give the order. The key's commits must still be applied in that order, since previous values rely on it. Stamps arrive
in order, so in calm each commit follows the last into the log and none waits. The last five rules above cover the rest.
Without `QuestionSealsWaitingStamp`, two transactions deadlock: each has a stamp on one key that waits for the other's sealed part.

With three stores and 12 ms round trips, one key took **580 writes a second of 588 offered,** each in a transaction of three keys, at a p99 lag of 17 ms.
That is one run on four cores of a busy machine, with data in memory, and the peak was not sought:

```
rangefeed bench --scenario hot-key --only blind-writes --commit sequenced --rate 200 --stores 3 --ranges 60 --duration 5s --hot-rate 600 --round-trip 12ms
```

### A storm of transfers

A change of leader seals a range's parts, and their questions seal the other parts. These are single runs of `overload-transfers`,
with 200 transfers a second due among 20 ranges, and 3,000 commits a second, on the same cores. Times are in ms.

| | Lag p99 | Commit p99 | Transfers made, of 2,000 |
|---|---|---|---|
| Two-phase | 282 | 103 | 1,997 |
| Sequenced, with no wait for open parts | 635 | 1,511 | 976 |
| All new locks wait for up to 100 ms | 405 | 808 | 1,219 |
| Only parts that began after that wait did | 339, 645 | 447, 616 | 1,488, 1,478 |
| The same for up to 300 ms, which was kept | 70, 82 | 325, 342 | 1,729, 1,561 |

Two ranges that kept out all new locks each kept out what the other was waiting for. In every sequenced row, a new leader also ends the
parts that it has inherited before it hands over, since recovery begins afresh with each leader. Commits are still three times as slow
as in two phases. With two such clusters starving each other of CPU, the checkpoint stood for 8.9 s, against 6.1 s in two phases, in the third row's build.

### Faults

Four stores in four racks, 200 ranges and 1,500 commits a second, on four cores of a busy machine, with data in memory.
The protocols alternated three times, and every history was clean. Each figure is the median and range of the fault's window, in ms.

| | Lag p99, two-phase | Sequenced | Start to checkpoint p99, two-phase | Sequenced |
|---|---|---|---|---|
| `silent-oracle --duration 5s` | 83 (57–130) | 34 (26–37) | 539 (516–574) | 463 (450–470) |
| `rack-loss --duration 1s` | 162 (160–174) | 131 (104–148) | 345 (342–392) | 366 (307–409) |

So on a small cluster, lag through these faults is no longer worse than in two phases. A lost rack leaves the time from start to checkpoint about the same.
These runs say nothing of 400 stores, where the prototype was worse.

## The model

The model visits every state of one sequenced transaction of up to three parts, with resent parts, cancels and reads.
Worlds add elections, broken sessions, stores that stay cut off, a replaced oracle, freezes, a split and a merge, garbage
collection, two kinds of lying client, and a *rival*: one two-phase transaction on the same keys. Deposed leaders and
oracles go on acting. The checks are in `promises.go`, and each world's bounds are in `model_test.go`. No promise broke
in any of these worlds.

| World | States, small | States, large |
|---|---|---|
| blind | 9,702 | 4,980,489 |
| blind and election |  | 3,941,541 |
| blind and failover | 7,588 | 3,206,649 |
| broken sessions |  | 1,645,864 |
| calm | 27,510 |  |
| collection |  | 785,450 |
| cut off | 6,042 |  |
| different lists | 7,152 | 1,717,999 |
| election | 91,952 | 5,778,922 |
| failover | 5,994 | 3,222,154 |
| forged commit | 14,483 | 2,086,379 |
| rival | 59,496 | 6,208,322 |
| rival and recovery | 13,710 |  |
| split | 3,234 | 6,122,402 |
| three parts | 16,218 | 1,447,839 |
| two elections | 71,897 | 4,609,535 |
| two sharers | 276,245 |  |
| three sharers, with no faults |  | 98,038 |
| three sharers of one key |  | 55,974 |
| **Total** | 611,223 | 45,907,557 |

The sharers have a coarser model of their own, with several entries in flight, but no fences, elections or failover.
Three sharers of two keys with faults, and two of three keys, did not finish in 200 s.

The small worlds and the rules' tests take about a second of CPU. Small worlds save states by giving fences to only some
ranges. `go test ./internal/lab/commitmodel -v -large -parallel 2` adds the large ones, which take minutes.

**It does not cover:**

- Time, load or queues, and so neither cliff, nor any bound on how long a part holds the checkpoint.
- Two sequenced transactions together with watermarks, elections or a two-phase rival. Only the simulation mixes those.
- More than two timestamps an epoch, more than one failover, or mixtures of faults that no world lists, such as a
  failover with an election.
- The watermark of a range that a split makes. The model checks only that the parted lock ends.
- Raft itself, several entries in flight, moves, restores, reads of the latest value, and checks of a request's form.
- The product's code. Only the planted bugs tie the two together.

States are remembered by a 64-bit hash, so there is a very small chance that a search skips one.

## Still open

- A sealed part held its watermark for the whole of an 800 ms disk stall in the prototype, where two-phase locks held it for 50 ms.
  An absent anchor could promise a bound at once, but that must be modelled first.
- A sealed part waits for every other anchor, even once one has rolled back. To stop there would shorten recovery beside a lost range, and is not modelled either.
