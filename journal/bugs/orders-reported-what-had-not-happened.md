# Orders reported what had not happened

Outside tests of the ledger and the destinations found the first three. The others were known from our own reading.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| `sink pause` succeeded, and the sink then published files | It took a silent partition to have left | It fails, and names that partition. Asking for orders before each commit would leave a stall within the commit | `TestAPauseDoesNotVouchForAStalledSink` |
| `--until 0 --discard-until` discarded nothing | The versions lay above the checkpoint | It reads on to the order's time | `TestAnOrderToDiscardReadsOnToItsOwnTime` |
| A reload left a deleted key in search | It listed an index's keys only after a loss of ranges | A mend of the whole table lists them too. A mend of a prefix does not, since the other tables wait for the whole index to be read | `TestAReloadDeletesADocumentThatSomebodyHasWrittenBack` |
| After a loss of ranges, a reload of a webhook was `done` with lost rows left | Such a destination cannot list its keys, and that was only a warning | The order is never done, and the sink has an error that names a new destination. Refusing the order would have stopped all tables, since no command takes an order back | `TestAReloadThatCannotFindTheRowsThatTheStoreHasLostIsNeverDone` |
| Parquet kept the whole values of keys whose later table withholds fields | They had been written as keys that fit no table | That table is refused while those keys have letters | `TestParquetRefusesToWithholdWhatItsFilesHaveAsAStray` |
| A secret that an earlier release wrote stayed readable by all | Only new files were private | Each start corrects its mode | `TestAnOutboxIsPrivateInADirectoryThatIsNot` |

An outside test of erasure also found that Kafka never compacts a quiet topic in Debezium's format, since no checkpoint closes its segment. The page now says to reload the table for that. No test runs that step.
