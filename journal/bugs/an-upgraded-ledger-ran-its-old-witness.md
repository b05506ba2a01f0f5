# An upgraded ledger ran its old witness for every row

**Found by** a tester of upgrades.

**Symptom.** A ledger of `d2c6d7c4` took about 1.7 times as long under the new sink.

**Cause.** We removed the witness together with the setting that exempts the sink from it, but its trigger stays on existing tables.

**Fix.** The sink makes that setting again. Dropping the trigger would need the table's owner.

**Test.** `TestTheSinkDoesNotSetOffTheWitnessOfAnEarlierRelease`.
