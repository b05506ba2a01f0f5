# A rollback after a failed commit tore its transaction

**Found by** a tester of the clients.

**Symptom.** A Python program called `rollback()` after `commit()` had raised. The feed had the primary's key and never the secondary's.

**Cause.** The client rolls back all ranges at once, and the store removed a secondary on its own writer's word while the primary's commit was still on its way.

**Fix.** A writer's word counts only for pushable locks, whose clients end the primary first. For all others the store asks the primary, before a commit as well as a rollback.
To ask for every client cost 30 to 60% of the commits on 40 hot keys, so the exception stays, with a test of the Go client under lost and late replies.

**Cost.** The secondaries of TiKV's Java and Python clients wait for a push, some 20 ms.

**Tests.** `TestScripts/late` and `TestTheGoClientEndsNoSecondaryBeforeItsPrimaryUnderLostAndLateReplies`.
