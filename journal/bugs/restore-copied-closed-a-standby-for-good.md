# `restore --copied` closed a standby for good

**Found by** a tester of the operator's tools.

**Symptom.** A standby started on copied directories, and the operator gave the first command that control offered. It succeeded, and the standby could then be neither promoted nor followed.

**Cause.** The command gave the cluster a new id, while the record of its unfinished restore named the old one.

**Fix.** It refuses any cluster with an unfinished restore, and names `restore --moved`. A promotion [already doubts such copies](../../docs/standby.md#a-standby-that-does-not-answer).
To change the record's id too would make a second standby that the location has never heard of.

**Cost.** None.

**Test.** `TestCopiesOfAStandbyAreNotMadeAClusterThatCannotBePromoted`.
