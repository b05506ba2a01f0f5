# A reader stayed on a capture node whose disk hung

**Symptom.** With a capture node's disk made to hang, its reader got heartbeats and no checkpoint for 90 s, beside a node that was well.

**Cause.** Sealing waits for the disk once the log's tail is full. The node still heard from the stores, so the checkpoint that its
heartbeats show, by which the client decides to leave, went on rising. A reader over HTTP has no such rule at all.

**Fix.** A node that has waited 10 s for one call on its disk [hangs up and refuses all calls](../stuck-nodes.md).

**Test.** `TestAReaderLeavesACaptureNodeWhoseDiskHangs`.
