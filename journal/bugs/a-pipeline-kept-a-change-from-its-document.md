# An ingest pipeline kept a change from its document, and the checkpoint passed it

**Found by** a tester of the sinks, by reading. We then showed it on OpenSearch 2.19.6 with its modules `ingest-common` and `lang-painless`.

**Symptom.** Give the index a `default_pipeline` or a `final_pipeline` with a `drop` that has a condition. The sink exits with 0 at `--until`, and the index has a key's old value, or a key that was deleted.
The same happens if a `set` changes `_index`, or `_routing` in an index of several shards. If the pipeline drops the sink's progress, the sink exits with 0 having stored none, and the next start refuses the index.

**Cause.** The sink went by each document's status. That of a dropped one is 200, with the result `noop`, and a moved one has really been written, but elsewhere.

**Fix.** A dropped change is refused, like one that does not fit the mapping. A dropped document of the sink's own is an error that says what the pipeline must pass over. An answer that names another index or id ends the sink.
No answer names the shard. So where an index has a pipeline and several shards, the sink reads each document back by its id, and commits nothing while one is missing or older. If an index gains a pipeline between two commits, it sends the open changes again.
What a pipeline does to a document's other fields is its owner's choice, [but for `ts`](a-pipeline-let-an-older-document-replace-a-newer.md).

**Cost.** A pipeline can no longer serve to filter the feed. Each answer to a bulk has three more fields, and an index with a pipeline and several shards takes one read for each bulk.

**Tests.** `TestOpenSearch/ChangeThatAPipelineKeepsFromItsDocumentIsNoWrite`, in which a proxy does what the real processors did.
