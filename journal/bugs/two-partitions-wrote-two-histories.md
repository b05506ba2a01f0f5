# Two partitions of a sink wrote two histories

**Symptom.** Two accounts held 100 and 0, the cluster's disks were copied, and 30 were transferred. One partition of a Parquet sink stored that, and the other had not yet.
After a restore the first exited with 4, and the second went on. DuckDB's `state` then gave 70 and 0, which neither history had, with no error.
In all four kinds of sink, a partition that was first started with another cluster's `--capture` also loaded that cluster's rows beside the others', and exited with 0.

**Cause.** Each partition presented only its own position.

**Fix.** No position is lost within a timeline. So a partition asks for the cluster's timeline before it reads the others' progress, and again before each commit.
If that has changed, it connects again. Any position that is from another timeline, its own or a sibling's, is presented to the cluster once, and a refusal ends the sink.
The feed's own checkpoints would not do for telling the timeline. While a feed catches up they name the one before, even in the gap that a restore has left.

A partition can still be paused between that check and its commit, while the cluster is restored and another goes on. No destination but PostgreSQL could make the two one step.
So the progress also records the timeline, and up to where that held all partitions, and DuckDB's macros refuse an answer that neither covers. PostgreSQL closes a period only if it matches the audit.
The partitions also fence each other. How those of Kafka, Parquet and OpenSearch do so is told below.

**Tests.** `TestContract/*/RestoreLosesOnePartitionsPosition`, for all four kinds, and `TestDuckDBGivesNoStateOfTwoHistories` for the late commit.

**Cost.** With several partitions, each commit waits for two more calls to a capture node, and so for the cluster. A restart of the cluster makes each connect to its destination again, and read what it had not committed once more.
A partition that has fallen below the horizon ends the others, with 3, at the cluster's next restart. The progress has two new fields.

**What a review found.** The first fix left three faults.

- A PostgreSQL sink read the other partitions' positions only as it connected. So it ran on beside a late commit from a lost history, and two partitions that were first started together could load two clusters.
  Each of its commits now looks for a position from another timeline that it has not read, and connects again if there is one. First commits take turns, so the second of two clusters gets nothing in.
  That costs one query for each commit. The tests are `TestLateCommitInPostgresStopsTheOtherPartition` and `TestPartitionsThatBeginTogetherInPostgresNeedOneCluster`.
- A commit waited for the cluster inside PostgreSQL's transaction, for all of an outage. Its locks held up any `ALTER TABLE`, and the readers behind that. It now gives up after ten seconds, waits without a connection, and reads again what it had not committed.
  The test is `TestPartitionKeepsNoTransactionOpenWhileTheClusterIsDown`.
- A finished destination below the horizon took no edit of its columns once the cluster had restarted, and exited with 3. A commit that adds nothing from the feed now needs no check there. The test is `TestFinishedPartitionsTakeAnEditBelowTheHorizon`.

The macros also refused a sound answer if a restart came after one Parquet partition had reached `--until`, and two others then ran to it at the same time, since neither saw the other's last position.
A partition that has met a position from another timeline now looks at the others once more as it finishes, and commits again if it can vouch for more. That costs at most one empty commit.
The test is `TestPartitionsThatFinishTogetherAfterARestartVouchForAll`.

**The late commit in Kafka.** Kafka stored it too, so a time that all checkpoints had passed could have one partition's part of a lost transaction.
Now a partition that finds a sibling's last progress to be from another timeline takes that sibling's transactional id, and only then reads its progress, committed, and presents it.
Either the late commit is in what it reads, or it can never be stored. An aborted progress record from a lost history is no longer presented either.
The fence stores nothing, so the sibling is still the owner and connects again. A process fences each sibling at most once in a timeline, so two cannot keep each other from committing.
A sibling with no progress is not fenced, or partitions that begin together would disturb each other. Its first commit can still be late, but has no changes.
The test is `TestKafkasCheckpointsAloneVouchForNoHalfOfALostTransaction`. Without the fence, one of its cases stores 21 of 40 lost changes, and in the other a partition exits with 4 over a record that was never committed.

That costs one more read of the siblings' progress at each connection, and two reads in place of one for as long as a sibling has not committed in this timeline.
After a restart of the cluster, each partition may connect again once for each sibling, and show that error in `status`. Each needs the rights to the transactional ids of all.
A partition that is given another cluster makes the others connect again each time that it is started, before it exits with 4.

**A broker that is killed during the fence.** In 2 of 11 such trials both Kafka partitions exited with 4, where in the others the lost transaction was aborted and both went on.
`TestKafkasPartitionsAllStopIfTheBrokerForgetsTheAbortOfALostTransaction` gives that end every time, by leaving the broker's disk without the abort's markers. The transaction then hangs in all its partitions, with its progress,
and the coordinator has forgotten how it ended. The sink commits such a transaction, as it does after any crash of a broker.

That gives no wrong answer. The partition that fences commits nothing until the transaction has ended, and then reads its progress and exits. So its checkpoint stays below the lost changes, and their time never counts as complete.
The topics are as if the commit had come just before the restore, and must be loaded anew for the same reason.

We tried aborting instead. Both partitions then went on, but a transaction that the coordinator had committed was aborted too, in `TestKafkaSinkFinishesAHangingCommitThoughItsOutcomeIsForgotten/everywhere`.
By our reading that is unsafe: a copy that had heard of the commit could be writing its markers at the same time, and readers would get a part of the transaction. So we kept the commit.

**The late commit in Parquet.** Before its own commit, a partition takes the next manifest of each sibling whose last is from another timeline. That manifest has no files, repeats the progress that the cluster has just been found to hold, and names the timeline in `fence`.
Either the late commit has the number first, and is then read and presented, or it can never be stored. The sibling is still the owner, and connects again. That costs one manifest for each partition and restart of the cluster.

The test is `TestPausedPartitionStoresNothingOfALostHistory`. It used to ask that the paused partition's checkpoint be another than the lost one, but a fenced partition rightly reaches that same time in the new history. It now asks that the cluster holds the stored position, and that the files have no lost row.

**The late commit in OpenSearch.** A partition that finds a sibling's progress to be from another timeline removes that sibling's aliases, once in a timeline, and only then reads its progress and its documents. The sibling can then send neither documents nor a checkpoint until it has connected again.
Only a request that has already passed its alias, and waits inside OpenSearch, can still arrive. Every partition then exits with 4, as all did before. After a restart of the cluster, each partition may connect again once for each sibling.
The test is `TestOpenSearchsPartitionsGoOnWithoutALateCommit`, which takes the place of one that expected the commit to be stored.
