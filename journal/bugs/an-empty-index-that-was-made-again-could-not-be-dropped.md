# An empty index that had been made again could not be dropped

**Found by** [the model of an operator](../sink-model.md).

**Symptom.** Add a table with a misspelt pattern to an OpenSearch sink. Delete its index, and start the sink with `--resend`, as its error says. `--drop` of that table is then refused for good, though it has never had a record.

**Cause.** The progress lists the tables that have had no record. `Progress.Anew` took the table off those lists, as for one that is forgotten, but kept its beginning, so nothing put it back.

**Fix.** `Anew` keeps both lists along with the beginning.

**Cost.** None. A table to which this has already happened stays in the file, where it does no harm.

**Tests.** `TestATableThatIsLoadedAnewHasStillHadNoRecord`, and `TestModel/OpenSearch`.
