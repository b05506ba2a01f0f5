# An ingest pipeline let an older document replace a newer

**Found by** a tester of the sinks, by reading.

**Symptom.** With a pipeline that removes `ts`, two versions of a key that reached OpenSearch out of order left the older one in the index, and the checkpoint passed both.

**Cause.** At a conflict the sink takes a document without `ts` for somebody else's, and replaces it.

**Fix.** After such a replacement it reads the document again, and stops before its commit if its own write has no `ts` either.

**Cost.** One more request where a document without `ts` was replaced.

**Tests.** `TestOpenSearch/PipelineThatRemovesTheTimestampStopsTheSink`.
