# An interrupted resend turned closed states into errors for good

**Found by** a tester of the sinks.

**Symptom.** A PostgreSQL sink was killed amid `--resend`, and stayed down until its hold had lapsed. It then exited with 3, as it should. But the table's closed states stayed errors, though no row had changed.

**Cause.** States are errors while a table is being sent again, and nothing gives up a load that can never finish.

**Fix.** A load records that it is only on the user's order, and a table that it lacked none of its marks. If both hold and the checkpoint is below the horizon, the sink gives the load up before it exits with 3.
A table that was emptied, or that is owed a load for another reason, keeps its errors, since it does lack rows.
No fix is possible for that, since its rows are gone from the database and from the stores' history. One that had failed a close keeps the errors that it had before the resend.

At first a table with a dead letter kept its errors too. Every commit of its resend marked it as doubted until the next close, even the commit that gave the resend up.
Now those commits only record that a key was left out, and the one that finishes the table's last load makes that a doubt.

**Cost.** One more call when a start finds such a load. A resend that an earlier release began has no such record, and a doubt that an earlier build has stored stays.

**Tests.** `TestResendThatCanNeverFinishLeavesClosedStates`, with a sound table and an emptied one, and `TestResendThatCanNeverFinishLeavesTheStatesOfATableWithALetter`.
