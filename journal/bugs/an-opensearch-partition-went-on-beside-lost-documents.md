# An OpenSearch partition went on beside another's lost documents

**Found by** our own check of the promises.

**Symptom.** After a restore of the cluster, a partition that had lost nothing ended with code 0 beside one that exited with 4, so the index had two histories.

**Cause.** Each partition [checked only its own documents](opensearch-wrote-before-it-found-a-lost-document.md) above its checkpoint.

**Fix.** A connection does the same for each other partition whose checkpoint is from an earlier timeline. What a paused partition sends after that check is found at the next connection.

**Cost.** After a restart of the cluster, each connection searches the indexes once for every partition that has not moved since, and reads that one's feed as far as its last document.

**Tests.** `TestOpenSearchsPartitionStopsAtAnothersLostDocuments`, which was an expected failure.
