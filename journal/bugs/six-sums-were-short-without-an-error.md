# Six sums were short, without an error

Somebody who had written none of the sinks followed their guides, and compared each total with the store's.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A closed period billed 111.405, and then nothing | The guide said to prune a period's changes and keep its row | It gives two statements, which a test runs | `TestBilling/PruningAsTheGuideSaysChangesNoBill` |
| DuckDB summed `changes` to 100.00, for 112.505 | A misfit's amount is null, and only `state` looked | `changes` fails too | `TestDuckDBsStateIsRightOrAnError` |
| After a column was dropped, a topic's sum of it was 270,180, for 270,270 | Only the rows that changed lost it, there and in OpenSearch | Every row is written again | `ColumnOrUnfinishedTableIsDropped` |
| A topic lacked a change below its checkpoint | Only the sink's own progress knew of the letter, and forgot it at the key's next change | Checkpoints carry `refused` and `dead_letters` | `TestKafkasCheckpointsSayWhatTheTopicLacks` |
| A row of an added table could be lost with its letter (found by reading) | The key had a letter of the same timestamp, from when it fitted no table. That one was kept, and then settled | The new letter replaces it | `TestLetterOfAnAddedTableTakesThePlaceOfTheStraysOwn` |
| In OpenSearch, an old value that did not fit a new column left no letter | The index holds a value without its white space, so the letter seemed to be for an outdated one | A letter's hash ignores white space | `TestContractOfMirrors/opensearch/OldValueThatDoesNotFitANewColumnIsNamed` |
