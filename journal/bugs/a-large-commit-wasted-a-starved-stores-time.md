# A large commit wasted a starved store's time

**Symptom.** With all nodes and six busy loops on two cores, three transactions of 32 MiB held the checkpoint for about 3 s, which is what is allowed, and at times for over 5. That was so although they [took turns](large-transactions-committed-together.md).
We could not tell `1c4f103` from the newer code: side by side, six runs each gave 2.4 to 5.5 s and 2.1 to 4.9 s, with medians of 2.8.

**Causes.** Profiles and a log of each tick showed five.

- The feed ends a committed transaction's locks without waiting for its client. The client's 2,048 commits waited behind that, were sent again, and then each read the engine to find its key committed. That took over a third of the leader's loop.
- The leader and its followers waited for each other in turn. News of a commit went with the next entries, so followers applied a batch only after the leader had, and acknowledged nothing meanwhile. Each step of that took up to 300 ms.
- Control took the busy leader for a slow store, and had it hand over amid the commit. The next leader sent all that had committed again, from the disk. Nearly all of the worst runs had that.
- That leader knew nothing of the turn, and let the next transaction commit beside the first.
- The next transaction began the moment that the last one's locks had ended, while capture still had to receive and seal it. The seal then took 0.5 s and not 0.25.

**Fix.**

- Once the feed knows that a large transaction has committed, its client's commits of secondaries are checked and answered, and write nothing. A store also [remembers](../../internal/store/txn/large.go) the last 100,000 to 200,000 such locks, so a commit that comes after the feed reads nothing.
- Amid a large commit, a leader tells its followers of the commit index before it applies the entries itself.
- For the first ten seconds of control's orders, a slow store keeps a range in which a large transaction has committed a lock within the last second. One that stops or has lost the oracle does not.
  At first that went for a store that capture could not hear too, so a writer with one large commit after another held the checkpoint for ten seconds more. Control now takes what such a store still leads half a second after its order. With a store cut off from capture, beside commits of 4,200 keys, a feed waited 15.9 s before that and 6.2 s after, twice each. Beside small commits it waits 5.6 s.
- Every replica of a large primary notes its turn, and a turn outlasts its locks by a third of their time.

Old and new ran alternately, on a busy machine.

| Oldest checkpoint, s | Before | After |
|---|---|---|
| The case above, with four more cores for the clients | 3.3; 3.3; 5.4 | 2.2 to 2.6, in six runs |
| With one more core for the clients, and two such clusters at once | 2.1 to 4.9 in ten runs, five of them over 3 | 1.9 to 2.8, in six runs |
| `internal/lab/surge -attack largest -hogs 9`, beside 500 small commits a second | 4.1; 6.1; 1.6 with none of the three committed | 1.7; **3.6**; **4.2** |

**`verify` held its own checkpoint.** With nine stores and four capture nodes on six cores it still showed 7.3 and 9.3 s. For most of that time the nodes had little to do. `verify` itself took nearly three cores, half of that for consumers
that checked 96 MB each of JSON, in the process that also has the proxies between all nodes. Consumers with a backlog now decode one at a time. No limit or load has changed, and a checkpoint is timed on arrival as before.
One run then gave 4.4 s, or 2.1 without what the machine took, and passed.

**Cost.** Large transactions that queue commit a quarter less often. They also wait for one whose primary their store only follows, for ten seconds in all as before. A range with large commits can stay on a store that really is slow for up to 15 s longer.
A large transaction's secondaries may still be locked when their commit is answered, as some could be before. The memory of commits takes up to 5 MiB.

**Failed attempts.** Letting late ticks earn more of the pace for bulk endings changed nothing: 1.9 to 2.5 s with it, and 1.9 to 2.8 without. With only the memory of commits, the inherited turn and a first rule against handing over, six runs took 2.4 to 3.9 s.

**Still open.** The last row still fails, and we have not traced it. In the first the margin is a few tenths of a second. The leader's loop needs 0.2 s of a core for one transaction, and capture 0.1 s to seal it, so a machine that is starved enough still fails. An election amid the commit costs what a hand-over did.

**Tests.** In `internal/store/replica`, all in simulated time: `TestAClientsCommitsWriteNothingOnceTheFeedIsEndingItsLargeTransaction`, `TestCommitsThatTheFeedHasOvertakenReadNothing`, `TestFollowersApplyALargeCommitWhileItsLeaderDoes`,
`TestASlowStoreDoesNotHandARangeOverAmidALargeCommit`, `TestANewLeaderLetsNoLargeTransactionCommitBesideOneThatItInherits` and `TestATurnOutlastsItsLocksByAThirdOfTheirTime`. In `internal/control/placement`, `TestAStoreThatCaptureDoesNotHearKeepsNoRangeForALargeCommit`. The two tests on starved cores keep their marks.
