# A later disk of the earlier release passed for old

**Found by** a tester of the operator's tools.

**Symptom.** A cluster of `f9a35a2` was upgraded in order to use `--accept-old-stores`, and one store kept its latest directory. It was admitted, its peers set their old disks aside, and no range had a leader.

**Cause.** Control goes by the last timestamp that a store has written into its data. The earlier release wrote none there, which passed for the oldest.

**Fix.** For such data the store shows the timestamp that the file `cluster` had at its start.

**Cost.** Old data of the earlier release is refused if it is put beside a later file. The page on backups says to delete that, and data without it is still taken for old.

**Tests.** `TestALaterDiskOfTheEarlierReleaseIsNotAcceptedAsOld`.
