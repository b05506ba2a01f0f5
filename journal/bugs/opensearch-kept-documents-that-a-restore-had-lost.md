# OpenSearch kept documents that a restore had lost

**Symptom.** A cluster was backed up, a key was written and another deleted, and both changes reached the index before the sink's next commit. The backup was put back.
The sink went on and exited with code 0, and the index kept both changes for good. A checkpoint that is held, as in the outage that leads to a restore, leaves that window open for as long as it lasts.

**Cause.** A sink has its checkpoint's history checked, and the backup had the checkpoint. But this sink writes in key order, so its index has changes above that, of which the history says nothing.

**Fix.** Each connection first asks the indexes for the documents above the checkpoint. The feed must bring each again. Before the checkpoint passes one that it has not brought, the sink
reads the key from the store as of that time, and exits with code 4 unless the two agree. They do agree for a row that was sent again, which lies above a progress that has been restored.

**Cost.** A refresh and a search of each index for each connection, and some tens of bytes for each document found, until the feed has brought it. A partition that lags reads the keys
of all that its siblings have written since. After a restore of the progress to before a `--resend`, each row costs one read of the store.

**Test.** `TestOpenSearchSinkStopsAtADocumentThatTheClusterHasLost`.

## Three holes in that fix

- **A letter could be all that was left of a lost change.** Two versions of a key were refused, one on each side of the checkpoint, and a restore lost the second. No document showed it. The next replay found another value
  in the store and dropped the letter, although the index lacked the first. A letter above the checkpoint is now awaited as a document is. `TestSinkStopsAtALetterThatTheClusterHasLost`.
- **Memory grew with the documents above the checkpoint,** of which a progress that has been restored can leave a whole index. The sink now remembers at most 2,097,152. If there are more, it narrows the search until they fit, reads the feed that far,
  and searches again. Meanwhile it writes nothing later, even if the checkpoint is held. If one timestamp alone has too many, each is read from the store. `TestLostDocumentIsFoundAmongMoreThanTheSinkMayRemember`.
- **A refresh answers 200 though a shard has failed,** and the search would then have missed that shard's latest documents. The sink now connects again. Found by reading. `TestIndexThatCouldNotBeRefreshedIsNotTakenToHaveNothingNew`.
