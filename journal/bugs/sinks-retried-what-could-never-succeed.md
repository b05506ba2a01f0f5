# Sinks tried for ever what could never succeed

**Found by** a tester of the sinks, for Kafka's segments. We found the rest by going through each destination's errors.

**Symptom.** With `segment.bytes` below `max.message.bytes`, the Kafka sink sent one batch again and again, and named no key.

**Cause.** A sink takes every error for a passing one unless it is listed, and the lists had only what earlier tests had met.

**Fix.**

| Destination | Answer | The sink now |
|---|---|---|
| Kafka | A batch is larger than a segment | Keeps to the lower limit, and refuses a record with its key and that setting |
| | An invalid record or number of partitions, or an unsupported login, compression or format | Stops |
| | An invalid timestamp | Tries again, since the record may only have been held up, and names the settings |
| OpenSearch | A 429 for lack of memory, eight times | Halves the bulk |
| | A missing right, a wrong path or method, or a low `max_result_window` | Stops |
| S3 | A wrong region, name or argument, or a disabled account or key of encryption | Stops |
| A webhook | None within a minute | Doubles the time. Halves would have new ids, though the whole may have been taken |
| | 408 or 504 | Tries again, and names the first key and the remedy |
| The catalog | See [its own entry](a-kill-left-a-namespace-half-made.md) | |
| The registry | Every 4xx but 408 and 429 already stopped the sink | |

Too few brokers for a new topic's replicas stays a passing error, since they may be starting.

**Tests.** `NoBatchIsLargerThanASegment` and `LoginToAListenerWithoutOneStopsTheSink` in `TestKafkaSinkUnderTheBrokersSettings`, `AnswerThatCannotChangeStopsTheSink` and `BulksShrinkToALimitOnMemory` in `TestOpenSearch`, `TestOnlyAnAnswerThatNeedsAPersonIsARefusal` and `TestASlowEndpointGetsItsBatchWhole`.

## A second pass

| Destination | Answer | The sink now |
|---|---|---|
| A webhook | 400, 406, 411, 414, 415, 422, 431 or 451, after a success | Stops after five minutes, with the first key. Halves would give new ids to a request that may have been taken before |
| | 401, 403, 404 or a redirect, after a success, and any 5xx or 425 | Tries again, since a deployment causes those, and names the first key |
| A webhook or the registry | Plain HTTP under `https://` | Stops |
| The registry | 413 or 422 | Stops as before, but names the limit or the mode, and not the login |
| Kafka | A hang-up at `socket.request.max.bytes` | Keeps to it, if it may read a broker's settings. Otherwise only the transaction's timeout shrinks its commits |
| | An unsupported version or `acks`, or a principal that cannot be forwarded | Stops |
| | Fencing, epochs, sequences and a transaction's state | Connects again, as before |
| PostgreSQL | Classes 09, 20, 21, 27, 2F, 38 and 44, from a trigger that fails on a row | Refuses the change, with its key |
| | 53200 or 53400 | Halves the statement |
| | 25P03 or 25P04 | Halves the commit |
| | XX001 or XX002 | Stops |
| | Connections, locks, deadlocks, a full disk or a read-only server | Tries again, as before |

**Tests.** `TestARequestThatIsAlwaysRejectedEndsTheSinkWithItsKey`, `TestAKafkaSinkKeepsToTheBrokersLimitOnARequest`, `TestALedgerNamesTheKeyOnWhichATriggerFails` and `TestEachErrorOfPostgreSQLHasItsAnswer`.
