# A final pipeline that rejected the sink's own document gave no way forward

**Found by** a tester of the sinks, by reading.

**Symptom.** An index has a `final_pipeline` that fails for a document without `key`. Each commit of the OpenSearch sink then ends with an error that names neither the index nor a remedy, and the sink connects again. No document is lost, since the progress has been stored by then.

**Cause.** The sink notes its checkpoint in each index that lacks the progress, in a document `~reached:NAME.PARTITION`. A request can turn off a default pipeline, but not a final one.

**Fix.** The error names the indexes and says which documents the pipeline must pass over, and so does the guide. Giving the document a tombstone's fields would not do, since the guide's removal of tombstones would then take it too.

**Cost.** None.

**Tests.** `TestOpenSearch/PipelineThatRejectsTheSinksOwnDocumentSaysWhatToDo`, in which a proxy stands for the pipeline.
