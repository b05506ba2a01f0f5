# A restore lost the corrections that a sink counted on

**Symptom.** A sink had passed its limit on dead letters, because the store had corrected the keys. Before it reached the corrections, the cluster was restored from a backup that had its checkpoint and lacked them.
The sink went on and exited with code 0. The destination lacked those records, and no letter said so.

**Cause.** Such changes share one letter without a key, which goes once the checkpoint passes the time at which the store was asked. That time lies above the checkpoint, whose history says nothing of it.

**Fix.** The letter keeps the history of that time. The sink has it checked before the letter goes, and before it counts on a later time instead. If the cluster refuses it, the sink exits with code 4.

**Cost.** One more field in that letter, and a request each time that it is set or checked. A letter from an earlier release has none, and is not checked. The sink cannot tell whether the corrections were made again after the restore, so it stops then too.

**Test.** `TestSinkStopsIfARestoreLosesTheCorrectionsThatItCountsOn`, whose second sink has its corrections in the backup, and goes on.

**Suspected, and not reproduced.** The letter's history comes from a feed that has read nothing, so it has no sum to check against the stores. By our reading, a copy of a running cluster
that was taken within about a second of the corrections would then pass for one that holds them. A snapshot's history would have such a sum.
