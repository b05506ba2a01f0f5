# Dropping the only table stopped all closes

**Found by** a tester of the clients and connectors.

**Symptom.** The only table of a PostgreSQL sink had a misspelt prefix, and was dropped and described anew. At that period's end, and at every later start, the sink exited and said that the stores count more changes than it had applied.

**Cause.** For the part of the period before the new table began, the audit asked for the keys of no table. A request without prefixes means every key.

**Fix.** A stretch in which none of the file's tables had begun is not audited, since it has no changes.

**Cost.** None. A sink that has already stored such an audit still stops at it, until the rows of `NAME_audits` are deleted.

**Tests.** `TestPeriodsCloseAfterTheOnlyTableIsDescribedAnew`.
