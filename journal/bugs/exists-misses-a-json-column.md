# `exists` misses a `json` column

**Found** while giving new OpenSearch indexes declared types. It is still open.

**Symptom.** `_exists_:stops` finds no document, with no error, though some have a value in that `json` column.

**Cause.** Such a column takes any shape, so it is stored and not indexed, and `exists` looks only at the index. The same holds for a field that no dynamic template matches under `"dynamic": true`.

**Test.** `TestOpenSearchFindsThatAJSONColumnExists`, which is expected to fail.
