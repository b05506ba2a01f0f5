# Two first loads ended with different types

**Found by** a tester of the sinks, by reading, and then by a tester of the clients and connectors, in 13 of 20 starts in Kafka.

**Symptom.** Outside PostgreSQL, two partitions ended their first loads with different types of a column, and both exited with 0.

**Cause.** A column may be corrected until some partition has all of its table. Each looked at the other before its last commit, when neither had. That look was also left out if the commit fell due before the feed had ended.

**Fix.** A partition looks before the commit that ends a load, and again after it. So at least one of them is refused. Of two that begin together, the earlier no longer takes its own file for a correction of the later one's, so it is usually refused while its types can still be changed. If both have stored their types by then, the column needs a new name, as after any other change of its meaning.

Two partitions that added one column with different sources both exited with 0 too, since each stores its file only once the column is filled in. So a partition also looks after it has stored an edit.

**Cost.** One more read of the other partitions' progress for each load and each edit.

**Tests.** `TestPartitionsWhoseFirstLoadsEndWithDifferentTypesDoNotBothSucceed`, `TestPartitionsThatAddAColumnWithDifferentTypesDoNotBothSucceed` and `TestOfPartitionsThatBeginTogetherWithDifferentTypesTheEarlierGivesWay`.
