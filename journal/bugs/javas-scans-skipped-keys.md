# Java's scans skipped, repeated and invented keys

**Found by** a tester of the clients.

**Symptom.** Amid splits and merges a scan of 3,000 keys gave 2,634 or 3,579. One without an end left out the last range. Release 3.3.0 also showed aborted keys, and was short after any split. After a split and a change of leader, a scan could also ask the wrong store for 40 s, and then fail.

**Cause.** After a short page the client goes on from the end of whatever range its cache then has. Each reply of the store is right, and none can say where it ended.

**Fix.** Stores refuse a scan from Java that has no end, and that client's iterators never send one. `examples/java/Transaction.java` scans by the version of the range that the store has checked.
It also commits, since the client's committer [sends an empty value as a delete](javas-committer-deleted-on-an-empty-value.md).

**Cost.** Java programs that scan stop at the upgrade, until they are changed or the stores get `--allow-unsafe-clients`.

**Tests.** `TestOnlyTheCallsThatAClientGetsWrongAreRefused` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`.
