# A new cluster inherited too little of its parent's names

**Found by** two outside tests of the procedures.

**Symptom.** A consumer whose hold had lapsed was refused by the primary. After a planned switchover it began anew with `if_new`, and missed deletes. And after a restore, a sink that had got a table since the backup lost that table's history within `--gc-ttl`.

**Cause.** Names were passed on only to hold history, so a lapsed one was left out. And a hold came with the keys that it had at the backup.

**Fix.** A demotion passes on every name, and a lapsed one holds nothing. After a restore or a forced promotion, a sink's hold is for all keys until its next feed names them, unless the other keys' history is already too short for it.

**Tests.** `TestALapsedNameIsStillRefusedAfterASwitchover`, `TestASwitchoverPassesOnALapsedNameThatHoldsNothing` and `TestARestoredSinkHoldsAllKeysUntilItNamesItsOwn`.
