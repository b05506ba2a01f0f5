# The stock Java client's commits were turned back after 100 ms

**Symptom.** With the integration tests pinned to two cores, the Java client's first transaction failed with
"Txn commit primary key failed". With 32 cores it had passed.

**Cause.** The store gives a second's grace to a client that sends no `min_commit_ts`, since it will not know to
retry a commit with a fresh timestamp. The Java client does not retry either, but its bytecode shows that it
does send the field: its start timestamp. So its locks were pushed as early as client-go's, and a cold JVM on two
cores is that slow. It then repeated the refused commit until its time ran out.

**Fix.** Only a `min_commit_ts` above the start timestamp marks a client that retries. After the second, a Java
program must fetch a new timestamp and commit again; `integration/java/tikv/Write.java` shows how.

**Test.** The `java-client` case in `internal/store/txn/testdata/push.txt`.
