# The sinks for OpenSearch, S3 and Iceberg still retried some lasting errors

**Found by** going through each destination's errors again.

**Symptom and cause.** Any answer that was not listed counted as passing, so these were tried for ever.

| Where | Answer | Now |
|---|---|---|
| OpenSearch | The 500 of a pipeline's `fail` processor | The document is refused. Any other failed document's error names its key |
| | A 301, after which the client turned a write into a read. A web page at the first connection. A 400 about a mapping, a name or a parameter of the sink's own | The sink stops, with a remedy |
| S3 | `InvalidRequest` and eleven more codes. A proxy's 301, 405, 407 and the like | The same |
| | A proxy's 408 or 504 | Files get smaller |
| A catalog | Any refusal after the first commit, such as that of an expired token | The sink stops once it has lasted for five minutes |

A full quota, a skewed clock, expired S3 keys, a blocked index and a 404 after a success are still waited for, since they can end without a restart.

**Tests.** `TestOpenSearch/AnswerThatCannotChangeStopsTheSink`, `TestOpenSearch/DocumentThatAPipelineFailsIsRefused`, `TestOnlyAnAnswerThatNeedsAPersonIsARefusal`, `TestAProxysAnswerIsJudgedByItsStatus` and `TestRefusalThatLastsEndsASinkThatHasWorked`. Fakes give those answers.
