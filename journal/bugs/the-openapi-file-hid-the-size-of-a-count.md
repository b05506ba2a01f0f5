# The OpenAPI file hid the size of a count

**Found by** a tester of the fixes.

**Symptom.** After a restart of the cluster, a count of deletions was 117904952786944. The OpenAPI file called it a plain `integer`, which generators of clients commonly take for 32 bits. We ran no such client.

**Cause.** Counts were small until they were made to [leap past those that a restore may have lost](a-late-copy-of-a-call-deleted-a-consumer.md).

**Fix.** The file says `int64`, and the page on the API gives the size.

**Cost.** None.

**Tests.** `TestOpenAPIFileSaysThatACountOfDeletionsIsLong`.
