# A review of what "no program could detect"

Several known losses were moved outside [the fault model](../docs/guarantees.md#the-fault-model), each with an argument that no program could tell it from a correct run.
This is a model's review of those arguments, and of the tests that changed with them. That model had written neither. The verdicts are reasoned, unless they name a test.

## The arguments

For each case, the review asked who still holds a trace of what was lost: a disk, a running node, a client or a clock.

| Case | Verdict |
|---|---|
| Another writer commits a stock client's primary | Holds. The sender's address, its connection to the oracle and `txn_size` can all be those of an honest client that has reconnected |
| A disk snapshot is put back | Holds for the restored machine, but **was too wide**. A writer that stayed up has had timestamps above the restored oracle's mark, which no power cut allows |
| Control's disks are snapshots, and no store remembers more | **Refuted.** A capture node that stayed up remembers too, and control ignores that memory. The argument now excludes such nodes, and this case and the last are one known issue: `TestACaptureNodeThatOutlivesARestoreOfSnapshotsLosesNoConsumerInSilence` |
| All disks and most clocks are set back | Holds with the same exclusion. But the case that it implies is caught, in which the stores' clocks are right, [had gaps](bugs/old-disks-of-control-repeated-timestamps.md), which are fixed |
| Machines are restored with their memory, and no other node had heard from them | Holds for nodes. A client that was told of a lost commit could tell, as above |
| The same, but another node had heard | **A program could tell.** Making up the count [no longer hides it from control](bugs/control-ignored-a-falling-count.md). The rest is a known issue: `TestAStoreThatIsSetBackWhileControlRestartsGivesUpItsDisk` |
| A batch arrives after a restore | Holds. A reader that asked again before each batch could still be overtaken just after the answer |
| Kafka loses a commit that the sink never heard of | Holds, by [the two runs](bugs/the-brokers-took-back-a-commit.md) that leave the same logs |
| Kafka loses a record that was not noted, or that compaction may remove | Holds. A tombstone younger than `delete.retention.ms` should still be there, but that setting may have been lower meanwhile |

## The changed tests

| Test | Verdict |
|---|---|
| `TestNoBatchOfALostCommitArrivesAfterTheRestore`, `TestAWriterCannotCommitAnothersPrimaryBeforeItsLastPrewrite` and `TestStoresThatAreAllSetBackWithTheirMemoryLoseNoCommitInSilence`, removed | Rightly, since no program could pass them |
| `TestOldDisksOfControlThatNoStoreHasOutlivedLoseNoConsumerInSilence`, removed | Rightly as it was written. It is back with a capture node that stays up |
| Two Python tests of the search for locks, removed | Rightly. The search is gone, and tests against real stores cover the rule that replaced it |
| The restart of every node, our writers across a running copy, and `timeline.txt` | As strict, for the new rule. Each requires an abort and no row |
| `living-spared` | **Easier than it had to be.** It also excused a failed look-up, a transaction that began after the timeline with a stale cache, and every large transaction. It now compares the timelines of the very requests that were acknowledged and refused |
| `TestOldDisksWithASlowClockRepeatNoTimestamp` | **Easier.** It had stopped judging any present but the writers', and asked only after the leap. It now covers a waiting writer, a capture node, `status` and the timeline |
| `TestAnotherWireVersionIsRefused`, and the stream's case of another version | As strict for nodes, through `TestOnlyNodesAreAskedForTheirVersion`. Clients are exempt on purpose |
| `TestOldDisksOfControlGiveNoRangeTheIDOfOneThatIsAway` | As strict. The added restart is part of any restore of disks |
| The tests of late copies and of names | Stricter. They also refuse a late request that would move or delete the new consumer |
| The upgrade test | Stricter, with two releases and their clients |
| The hold that races the horizon, the held look-up, and the write to a restored copy | As strict. Only their set-up changed |
