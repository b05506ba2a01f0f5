# A new column ran OpenSearch out of memory

**Found by** a tester of the OpenSearch sink.

**Symptom.** Adding a column to 2,000 documents of 300 KB ended in an `OutOfMemoryError`.

**Cause.** The sink asked for 2,000 whole documents at once, and for fewer only after an answer had arrived.

**Fix.** It scrolls through ids, and fetches 2 to 64 documents at a time, by the size of the last ones.

**Cost.** Filling in a column takes a request for every 64 small documents, where it took one for 2,000.

**Tests.** `TestLargeDocumentsAreAskedForAFewAtATime`.
