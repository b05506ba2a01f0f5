# Java's committer deleted a key whose new value was empty

**Found by** a tester of the writers.

**Symptom.** A program committed an empty value through `TwoPhaseCommitter`, was told of success, and had deleted the key.

**Cause.** That committer has no other way to say "delete", so it sends one for each empty value. No store can tell which was meant.

**Fix.** A store can tell the committer: it has Java's user agent, and no `min_commit_ts` above its start, which `Transaction.java` sends. Stores refuse its deletes, and name that class.
The call fails with `INVALID_ARGUMENT`, since after any reply the committer tries again for as long as it may.

**Cost.** Java programs that delete with that committer stop at the upgrade, until they are changed or the stores get `--allow-unsafe-clients`.
It never rolls back, so a refused secondary leaves its primary locked against writers, as a conflict does. The message gives the `rangefeed abort` for that.

**Tests.** `TestStockJavaCommitsAnEmptyValue` and `TestOnlyTheCallsThatAClientGetsWrongAreRefused`.
