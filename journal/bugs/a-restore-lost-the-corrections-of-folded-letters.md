# A restore lost the corrections that a sink counted on

**Symptom.** A sink had passed its limit on dead letters, because the store had corrected the keys. Before it reached the corrections, the cluster was restored from a backup that had its checkpoint and lacked them.
The sink went on and exited with code 0. The destination lacked those records, and no letter said so.

**Cause.** Such changes share one letter without a key, which goes once the checkpoint passes the time at which the store was asked. That time lies above the checkpoint, whose history says nothing of it.

**Fix.** The letter keeps the history of that time. The sink has it checked before the letter goes, and before it counts on a later time instead. If the cluster refuses it, the sink exits with code 4.

**Cost.** One more field in that letter, and a request each time that it is set or checked. A letter from a build before `f9a35a2` has none, and is not checked. We support no upgrade from such a build, and `f9a35a2` gives each of these letters its history, as its source shows. Nothing could say afterwards what history the letter had. The sink cannot tell whether the corrections were made again after the restore, so it stops then too.

**Test.** `TestSinkStopsIfARestoreLosesTheCorrectionsThatItCountsOn`, whose second sink has its corrections in the backup, and goes on.

**A restore that lost only a moment.** The letter's history came from a feed that had read nothing, so it had no sum to check against the stores. A copy of a running cluster
from just before the corrections then passed for one that held them, in 2 of 4 trials. Two other histories had the same fault, and passed in 3 of 3 trials each.

- A new sink stored the history of its start. If it was killed when OpenSearch had rows of the snapshot and no progress of it, the index kept a row that the restore had lost.
- The snapshot of an added table replaced the checkpoint's history by one about that table's keys alone. The other tables kept changes that the restore had lost. A resend of some tables did the same.

In each case the sink went on with no error. Now the letter takes the history of a snapshot of all the sink's keys, from which it reads no rows.
The sink also takes such a history before a load's first row, stores it at once in OpenSearch, and keeps it through a load of only some tables.

That costs a request before a load, in OpenSearch usually an empty commit, and a wait until all the sink's ranges have reached that time, as much for a letter as for a load of one table.
An OpenSearch sink that has stored that history exits with 4 if a restore loses a change from just before its start, though it may have no row yet. The test is `TestSinkStopsIfARestoreLosesOnlyAMoment`.

At first only a connection's first load took such a history. So a table that was added while another's load was half done was loaded under a history that lacked its keys. It kept a row that a restore had lost in 3 of 3 trials.
Now each load takes one. The test is `TestTableThatIsAddedInALoadIsInTheHistoryBeforeItsFirstRow`.

A sink that begins without a snapshot still stores a history with no sum, but its destination has nothing from before that time. `--discard` gives a change up for good, and a restore that loses its correction does not undo the order.
