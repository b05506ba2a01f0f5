# `exists` and patterns passed over fields without a type

**Found** while giving new OpenSearch indexes declared types, and by a tester of that change.

**Symptom.** `_exists_:stops` found no document, with no error, though some had a value in that `json` column. So did `_exists_:value`, `exists` of a field that no dynamic template matched, and a `multi_match` of `value.*`.

**Cause.** OpenSearch expands all of those over the fields of the mapping, and there were none.

**Fix.** [Guards](../opensearch-guards.md) make such queries fail. That entry has our wrong guesses, and the case that is still open.

**Tests.** The stories in `integration/opensearch_guards_test.go`.
