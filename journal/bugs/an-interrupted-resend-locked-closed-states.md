# An interrupted resend turned closed states into errors for good

**Found by** a tester of the sinks.

**Symptom.** A PostgreSQL sink was killed amid `--resend`, and stayed down until its hold had lapsed. It then exited with 3, as it should. But the table's closed states stayed errors, though no row had changed.

**Cause.** States are errors while a table is being sent again, and nothing gives up a load that can never finish.

**Fix,** not yet made. Before exiting with 3, give up a pending resend of a table that lacks none of its marks.

**Tests.** `TestResendThatCanNeverFinishLeavesClosedStates`, marked as expected to fail.
