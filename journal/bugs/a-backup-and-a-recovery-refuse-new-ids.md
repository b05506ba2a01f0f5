# A backup and a recovery together refuse new ids

**Found by** a tester of the operator's tools. It is still open.

**Symptom.** After `recover ranges` and a switchover, every request with an id got 504, even for a key that had never been written.

**Cause.** A recovery may lose an id and keep its writes, so a request whose id is not on record is looked for among the changes. A cluster that was filled from a backup has none from before it.

**What we considered.** The backup's rows cannot stand in, since a key that is absent there may have been written by that request and deleted since. To apply it again would bring the row back.
To refuse the demotion until `--gc-ttl` has passed would keep an operator on a site that has just lost disks. So `demote` warns, and the manual lists the case. A whole fix needs backups that keep the history.

**Test.** `TestANewIDIsTakenAfterARecoveryAndARestore`, which is expected to fail.
