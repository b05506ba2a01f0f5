# An oracle whose disk hung was never replaced

**Symptom.** With the oracle's disk made to hang, a client got no timestamp for as long as the test ran, in one run of
seven. The other two control nodes were well.

**Cause.** Only etcd's leader claims an epoch. When etcd's database hangs before its log does, the leader applies nothing but goes on
sending heartbeats, so it stays the leader. And the oracle resigned only when its write returned with a timeout, which a read that waits for the
database never does. Both were found by reading, and that run's logs were not kept. Hanging the database alone gives the same symptom,
by the first cause. The second has no test of its own.

**Fix.** A timer makes the oracle resign after 3 s, whether or not the write returns, and it then passes on etcd's lead. After 10 s the node
[plays dead](../stuck-nodes.md).

**Test.** `TestAnOracleWhoseDatabaseAloneHangsIsReplaced`, which catches the planted bug `oracle-keeps-lead`, and
`TestAnOracleWhoseDiskHangsIsReplacedAndReturnsWhenItsDiskDoes`.
