# A source for Flink

## The problem

A Flink job could read the feed only through the Kafka sink, and there the checkpoints are in another topic, where SQL cannot use them as watermarks. So a job had to guess how late a change may be, which is the very guess that the feed exists to remove. The manual's job needs 38 lines of SQL merely to know when its totals are whole.

## Decisions

**The place is in Flink's state, and can lie anywhere.** A checkpoint of Flink's may fall amid a snapshot or a transaction. There were two ways to allow that.

| Option | Why it lost, or won |
|---|---|
| Emit only whole intervals between two of the feed's checkpoints | It needs no new kind of position, but holds a whole transaction in memory, and a snapshot is one interval |
| Save the last row or change, and the sums since the checkpoint | Chosen. It is the state that the Java reader already keeps across reconnects, so `Feed.place()` only writes that down, and a restored reader checks the digests as if it had reconnected. Plain Java programs gain the same |

**The watermark is the checkpoint's millisecond less one,** unless the checkpoint is that millisecond's last timestamp. Later commits can share the checkpoint's millisecond, and would otherwise be late.

**A split is a partition, and their number is fixed.** A consumer group would have rebalanced by itself, but its place is in the cluster and not in Flink's state, so it could not be exact. Dividing partition I/N when the parallelism rises is possible, since a position may be resumed with fewer keys. But restored splits go straight to the readers. They pass through the enumerator only from Flink 2.2 on, and a reader that fails before the next checkpoint then reports its undivided split again. We did not build that. Subtasks beyond the partitions are idle.

**There is no start at "now" without a snapshot.** A job that restarts before its first checkpoint would choose a later now, and skip what lay between. With a snapshot we took that for harmless, which [it was not](bugs/flinks-queries-dropped-changes.md). Without one the user must give a time.

**The enumerator holds history under one name,** at the lowest place that a completed checkpoint has. A name for each partition would have been simpler, but users have complained of deleting sixteen names. The name ends in `.flink`, because an acknowledgement under a reader's own name would make that reader skip changes.

**SQL has two kinds of table, and refuses one that is neither.** With a primary key the rows are upserts, and Flink keeps each key's last row. We could have sent retractions from the previous values, and saved that state. But they are wrong for good without a snapshot or after a recovery of ranges, as the Kafka sink has shown. Without a key the table is a log, and must have the column `op`, so that nobody sums it by mistake.

## What went wrong on the way

- The first version checked in the enumerator's constructor that the state was of the same prefixes. Flink swallowed the exception while it restored the job, and the readers went on with the wrong keys. The prefixes are now in each split, and the reader checks them.
- A reader that failed at once had its error replaced by "an OperatorEvent was lost". It now fails only after the enumerator's last message.
- Building against the installed client raced with other builds that installed it. `java/with-flink.xml` builds both together.

## Speed

One subtask read 500,000 changes of 230 bytes, over TLS, in jobs of 2.5 and 3.4 s, and as many rows of a snapshot in 5.7 s. An empty job took 1.4 s. These are single runs on eight cores at a load average of about 400, so they only show that the source is not the slow part of an ordinary job. Nothing has been tuned.
