# Corrected values stopped a sink for good

**Symptom.** One transaction with 1,001 bad amounts, or one bad value of 3 MiB, stopped a sink at every start, even after the store had been corrected. So did a bad first record in one partition of an added table. The only way on was a new destination.

**Cause.** At the limit on letters the sink cannot commit, so it never reached the corrections, and there was no letter to discard.

**Fix.** At the limit the sink asks the store about each key. Those that it has replaced share one letter, which stays until the checkpoint has passed the corrections; simply dropping them would let the checkpoints in between vouch for rows that are missing. A sink with `--until` asks first about that time, or the shared letter would outlast its run. Where every version matters, `--discard` now applies as a change is refused, and `--discard-until` names more keys than a command line can.

**Cost.** One read of the store for each such change, a few milliseconds, while the destination's transaction is open.

**Test.** `TestLimitOnLetters` for Kafka and OpenSearch, `TestSinkPassesTheLimitOnLettersOnlyForWhatTheStoreHasCorrected`, `TestWrongSumsInParquet/BadValuesThatWereCorrectedDoNotStopTheSinkForGood`, and in `TestWrongBills` the cases that begin with `Bad`, `LargeBad` and `Discarding`.
