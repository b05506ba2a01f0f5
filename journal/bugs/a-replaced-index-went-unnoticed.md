# An index that was deleted or restored went unnoticed

The sink looked only for an index's alias. Once one partition had made a deleted index again, another went on into it: 50 documents of 100. An index that was restored
alone passed as well. `--resend` took a load that was under way for its own, and loaded only the tail. And a bulk made a deleted index again without its alias, after which `--resend` failed.

The progress now has each index's UUID and that of its history, which a restore changes. They are checked at every start and commit. A lost table gets a whole load of its own.
Writes go through an alias with `require_alias`, so none can create an index.

The cost is a new field in the progress, and a request for each index's settings at each commit. A restored index must be deleted before `--resend`, since a snapshot cannot remove its documents. The one with the progress may be restored only if it has one shard,
and all documents are then written again, since the other indexes may have had a later file.

Tests: `TestWrongDocumentsInOpenSearch/IndexThatIsRestoredAloneIsNoticed`, `/EveryPartitionNoticesThatAnIndexWasDeleted` and the two of `/ResendLoads`.
