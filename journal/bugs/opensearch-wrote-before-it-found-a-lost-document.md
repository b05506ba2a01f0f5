# OpenSearch wrote a new history before it found that the old one was lost

**Symptom.** An index had a document that a restore had lost. The sink exited with code 4, as it should, but it had first written keys from after the restore.
We promise that it exits before it writes. The index may be the only record of what was lost, and a later version of a key would have replaced that record, and hidden the loss.

**Cause.** The documents above the checkpoint [were checked](opensearch-kept-documents-that-a-restore-had-lost.md) only as a commit passed them. This sink writes before it commits.

**Fix.** If the checkpoint is from another timeline than the cluster's, a connection first reads the feed past all such documents and letters, writes nothing, and checks them.
Within one timeline nothing can have been lost. The check at each commit stays, for a restore that comes just after this one.

**Cost.** Two more calls to a capture node for each connection. After a new timeline, one more search of each index, and the feed is read twice as far as the last document.
The sink then waits for the checkpoint to get there, even if a range without a quorum holds it.

**Tests.** `TestSinkWritesNothingBeforeItFindsADocumentThatTheClusterHasLost`, and `TestOpenSearchSinkStopsAtADocumentThatTheClusterHasLost`, which now also writes after the restore.

**Still open.** Each partition checks only its own documents. One that has lost nothing goes on, and can end with code 0, beside one that exits with 4. It writes only its own keys, so it replaces no record of the loss,
and the other's checkpoint stands. In 36 trials with two partitions, 8 indexes ended with two histories. `TestOpenSearchsPartitionStopsAtAnothersLostDocuments` marks that as expected to fail.
To stop too, a partition would have to read all partitions' keys as far as their last documents. We have not tried that. A paused partition's documents could still arrive after such a check.
