# `Once` let a repeat commit

**Found by** a tester of the core. An `Update` wrote, called `Once`, and returned only its error. The repeat committed, and a paid invoice was due again.

**Cause.** Only a comment said that such a transaction should be abandoned.

**Fix.** `Commit` refuses the writes if `Once` has found a commit for each of the transaction's keys. We thought of returning the first commit in silence, or of refusing after any one key. But a batch may skip its repeats and write the rest, and either would break that.

**Test.** `TestARepeatThatIsNotAbandonedWritesNothing`.
