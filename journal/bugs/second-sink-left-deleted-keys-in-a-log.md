# A second sink in one Parquet location or Kafka topic left deleted keys for good

**Symptom.** Found by reading, after the same fault in PostgreSQL. A sink with a new `--name` found no progress of its own, loaded a snapshot beside the first
one's output, and exited with code 0. A key that was deleted between the two stayed in every reader's state.

**Cause.** Progress is kept by name, and nothing looked at what else was there. A snapshot does not list deletes.

**Fix.** A location names its sink in `sink.json`, which is created only if absent. A Kafka sink with no progress refuses a topic that has a committed record,
unless another partition of the same sink has progress.

**Tests.** `TestContractOfTypedLogs/*/AnotherSinksOutputIsRefused`, `TestOfTwoSinksThatFindALocationEmptyOnlyOneMovesIn`.
