# A trigger altered another of the sink's rows unseen

**Found by** a developer of the sinks, from a tester's lead.

**Symptom.** A user's trigger changed the amount of another invoice than the one that was being written, or did so at the commit. The sink went on, with a table that differed from the store. Only a close with `--history` would have found that out.

**Cause.** The sink reads back only the rows that it has just written, and the guard let everything through in the sink's session.

**Fix.** The guard also judges what is written from within a trigger. So the change that fired the trigger is refused, or for a deferred one the sink stops. A trigger may still update the user's own columns.

**Cost.** The first start replaces the guard of each table. A trigger that sets one of the sink's columns to another value no longer passes, in a session that restores a backup too.

**Tests.** `TestTriggerAltersNoOtherRowOfTheSinks`.
