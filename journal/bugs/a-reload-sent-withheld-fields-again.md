# A reload sent withheld fields again

An outside test of the destinations omitted a phone number and reloaded the table. All 100 numbers were still in the compacted topic.

| What went wrong | Cause | Fix |
|---|---|---|
| The reload's record of each key had the field in `before` | A log's previous value was the row under the old rules | It also passes through whatever the new rules add. A field with the same mask in both is left as it is, or a hash would be hashed again. Kafka's sum of hashes is given the difference |
| A webhook without a snapshot got whole rows that it had never had | The same | Such a table's reload has no previous values |
| A topic that had been deleted was loaded with the old rules | Keys ahead of the sweep keep the old rules, even in a first load | A table that a partition has yet to begin gets the new rules, and has no sweep |
| `--resend`, or an edit of the columns, did the same amid a change of rules | The same | Refused until the order is done. Sending those rows under the new rules would need the sweep's deletes too |
| A row that had left the filter could not be erased | Its delete has the whole row, and the later writes are left out | A second envelope follows, with only the key |

The writer cannot tell a filter's delete from the store's, so each delete of a table with a `where` gets the second envelope. One envelope with only the key would have broken readers that take `before` off their sums.

**Tests.** `TestATopicIsNotSentWhatNewRulesWithhold` and `TestAReloadPostsNoPreviousValueOfATableThatWasNeverLoaded`.
