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

**What is left.** An old value that does not fit a new column is found as the column is filled, and a right to create tables as one is created. Filling first would not help: PostgreSQL's running copy reconnects and evicts the newcomer, and in the other sinks only the owner may write.
A stream that has had no event gives a webhook nothing to repeat.

**Cost.** A webhook's second copy does not take over while the endpoint is down. A PostgreSQL user without `DELETE` is refused even if no key is ever deleted.

**Tests.** `TestAWebhookOutlastsACopyWithWrongSettings`, its twins for a ledger and for Kafka, and `TestAProbePostsNoNumberThatIsNotReserved`.
