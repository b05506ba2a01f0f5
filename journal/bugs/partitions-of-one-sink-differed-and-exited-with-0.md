# Partitions of one sink differed, and exited with 0

**Found by** a tester of the sinks.

**Symptom.** Partitions that began together with other settings, or went to two destinations, or had an older file in OpenSearch, each exited with 0 on a part of the keys. A closed period billed half.

**Cause.** A partition compared itself only with the progress that it found as it connected, and took none for a partition that had not begun.

**Fix.** PostgreSQL compares again under the lock of the first commit, and the others right after that commit. The cluster knows each partition that has stored progress, so a partition asks it about each of the others,
before its first progress and once that is reported, and must find those in its own destination. A new partition must also agree with them on the snapshot.

**Cost.** A start asks control one question for each other partition, and a first start two. Outside PostgreSQL, two that differ and begin at the same moment leave an empty destination that must be begun anew.

**Tests.** `TestPartitionsThatBeginTogetherMustBeOfOneSink`, `TestPartitionThatBeginsBesideOtherSettingsInPostgresIsRefused` and `TestVerdicts/PartitionInAnotherDatabaseIsRefused`.
