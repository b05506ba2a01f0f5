# Large transactions that committed together each held the checkpoint for all of them

**Symptom.** With all nodes and six busy loops on two cores, three transactions of 32 MiB held it for 5.3 to 5.5 s, where 3 are allowed. Earlier code took 7 to 9 s.

**Cause.** A transaction holds the checkpoint from its primary's commit until its last lock has ended. The three committed within milliseconds, so the first waited for all 100 MB.

**Fix.** A store lets [one large transaction commit at a time](../../internal/store/txn/turn.go). The others hold nothing up while they wait, since they can still be pushed. They are refused only once a push has really
overtaken their timestamp, or a late copy of the request could commit there after all.

| | Before | After |
|---|---|---|
| Cores to spare | 2.35 s | 1.00 s |
| Starved | 5.3; 5.4; 5.5 s | 1.5 to 2.9 s in twelve runs, **3.1 to 3.8 s in seven, and 6.4 s in one** |

**Cost.** A large commit may wait, for up to five seconds for each that is ahead of it, and for ten in all.

**What the fix first broke.** A writer could keep the turn for ever, by committing one large transaction after another with the same start. And a reader could roll back one that was waiting, since TiKV's Go client
gives 5,000 small rows three seconds and no heartbeats. Now the wait has an end, and a waiting commit stands for a heartbeat, though only in its leader's memory.
The tests are `TestNoWriterKeepsALargeTransactionWaitingForEver` and `TestALargeTransactionDoesNotExpireWhileItWaitsForItsTurn`. A hostile writer can still make each large commit take those ten seconds.

**Left by this fix,** and [since reduced](a-large-commit-wasted-a-starved-stores-time.md). The leader's loop gets a quarter of a core there, and needs 1.5 to 2.5 s for one transaction, inside which no checkpoint can lie. In the worst runs control also took the starved
leader's ranges from it, and the feed caught up from the disk, which added over a second. Any limit on size fails on a machine that is starved enough, and a lower default would refuse transactions that are promised room.
Turns do not bind primaries that different stores lead, transactions that are small in their primary's range, or clients that never repeat a commit.

**Tests.** `TestLargeTransactionsThatCommitTogetherHoldTheFeedOneAtATime` and `TestWhoWaitsForALargeTransactionsTurn`. The overload of the largest transactions in `internal/lab/surge` is still expected to fail.
