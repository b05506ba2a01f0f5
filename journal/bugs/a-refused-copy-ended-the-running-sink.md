# A copy that was refused had already ended the running sink

**Found by** a tester of the sinks, for a webhook with a mistyped `--to`. We found the other cases by listing what can fail after an instance's first commit.

**Symptom.** The second copy took over and exited, and the first exited because it had been superseded.

**Cause.** Some settings were first used after the takeover.

**Fix.** These now come before it.

| Sink | Check |
|---|---|
| A webhook | It repeats one batch whose numbers are reserved |
| PostgreSQL | The user's rights on the tables, and for an edit their ownership, views on the altered columns, a change that would rewrite a table, and the history's width |
| Kafka | The right to write each topic |
| Ledgers and logs | A resend after a loss of ranges |
| PostgreSQL | The right to create a new table, and while another copy has the partition's lock, whether every row fits a new column |
| The others that have columns | If the cluster knows of a living copy, whether the store's rows at the checkpoint fit a new column |

Filling first would not do: PostgreSQL's running copy reconnects and evicts the newcomer, and in the other sinks only the owner may write. So the rows are read once more, while the old copy goes on. A copy that fails that trial sends no report at all. A tester found that its last one hid the living copy from a supervisor's next try, and that its first one kept a standby waiting. `TestACopyWhoseColumnDoesNotFitLeavesTheStatusToTheLivingOne` covers both.

**What is left.** Parquet also fills its older versions, which the store may no longer have. A misfit among those, like one in a new table or in the next change, stops the sink that has taken over.
A stream that has had no event gives a webhook nothing to repeat.

**Cost.** A webhook's second copy does not take over while the endpoint is down. A PostgreSQL user without `DELETE` is refused even if no key is ever deleted.

**Tests.** `TestAWebhookOutlastsACopyWithWrongSettings`, its twins for a ledger and for Kafka, and `TestAProbePostsNoNumberThatIsNotReserved`.
