# An oracle whose disk hung was never replaced

**Symptom.** With the oracle's disk made to hang, a client got no timestamp for as long as the test ran. The other two control nodes were well.

**Cause.** Only etcd's leader claims an epoch. When etcd's database hangs before its log does, the leader applies nothing but goes on
sending heartbeats, so it stays the leader. And the oracle resigned only when its write returned with a timeout, which a read that waits for the
database never does. Both were found by reading; the test that hangs the database alone shows the first.

**Fix.** A timer makes the oracle resign after 3 s, whether or not the write returns, and it then passes on etcd's lead. After 10 s the node
[plays dead](../stuck-nodes.md).

**Test.** `TestAnOracleWhoseDatabaseAloneHangsIsReplaced`, which catches the planted bug `oracle-keeps-lead`, and
`TestAnOracleWhoseDiskHangsIsReplacedAndReturnsWhenItsDiskDoes`.
