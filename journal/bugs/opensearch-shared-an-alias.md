# The OpenSearch sink shared an alias with another index

**Found by** a tester of the OpenSearch sink.

**Symptom.** Searches found keys twice, and keys that had been deleted. When a snapshot was restored under another name, good writes became dead letters.

**Cause.** The sink relied on OpenSearch to refuse a name that was taken, but an alias may have many indexes. It blamed the error of an alias with no index for writes on the document.

**Fix.** Each connection refuses an alias that another index has, or that does not hide tombstones. A running sink waits instead. That error, and a missing pipeline, are the index's.

**Cost.** One more request for each table and connection. Who searches several indexes must list their aliases.

**Tests.** `TestOpenSearch/AliasThatShowsMoreThanTheTableIsRefused`.
