# OpenSearch's resend left documents out

**Found by** an outside tester. A tester of the OpenSearch sink showed it for documents that had been replaced.

**Symptom.** Within a minute of a deletion of the index's documents, `--resend` succeeded and left some out. We reproduced that on the unchanged build first. It is a bug, since `--resend` promises to write every document again.

**Cause.** OpenSearch remembers a deleted document's version, and answered with a conflict. The sink took a conflict for success unless it found a document with a `ts`.

**Fix.** Only a document with a later `ts` settles a conflict. One without is replaced. If there is none, the sink creates an empty one and replaces that, so that a version never falls below its timestamp. An index that restricts `_source` is now refused at every start.

**Cost.** Up to four more requests for a bulk with such documents.

**Tests.** `TestOpenSearch/DocumentsThatWereDeletedOrReplacedAreWrittenAgain` and `/IndexInUseWhoseSourceLacksItsTimestampsIsRefused`.
