# OpenSearch wrote a new history before it found that the old one was lost

**Symptom.** An index had a document that a restore had lost. The sink exited with code 4, as it should, but it had first written keys from after the restore.
We promise that it exits before it writes. The index may be the only record of what was lost, and a later version of a key would have replaced that record, and hidden the loss.

**Cause.** The documents above the checkpoint [were checked](opensearch-kept-documents-that-a-restore-had-lost.md) only as a commit passed them. This sink writes before it commits.

**Fix.** If the checkpoint is from another timeline than the cluster's, a connection first reads the feed past all such documents and letters, writes nothing, and checks them.
Within one timeline nothing can have been lost. The check at each commit stays, for a restore that comes just after this one.

**Cost.** Two more calls to a capture node for each connection. After a new timeline, one more search of each index, and the feed is read twice as far as the last document.
The sink then waits for the checkpoint to get there, even if a range without a quorum holds it.

**Tests.** `TestSinkWritesNothingBeforeItFindsADocumentThatTheClusterHasLost`, and `TestOpenSearchSinkStopsAtADocumentThatTheClusterHasLost`, which now also writes after the restore.

Each partition at first checked only its own documents, and [now checks those of all](an-opensearch-partition-went-on-beside-lost-documents.md).
