# A call waited for ever for a cluster that had been replaced

**Symptom.** Another cluster had taken all of a Go client's addresses. Its readers ended with another history, but `Now`, `Ack` and its other calls tried for ever.
A sink makes calls before it reads, and one with partitions before each commit, so it could wait there rather than exit with 4. Nothing wrong was written.

**Cause.** Only a reader's survey of the nodes drew that conclusion. [Binding a client that only makes calls](a-client-that-only-made-calls-missed-new-nodes.md) to its cluster brought more clients to this.

**Fix.** A call that another cluster refuses makes the same survey. It still waits if only some of the listed addresses are another's.

**Test.** `TestACallEndsOnceEveryListedAddressIsAnotherClusters`.

**Cost.** None, until another cluster answers.
