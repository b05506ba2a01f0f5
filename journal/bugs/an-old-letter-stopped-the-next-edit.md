# An old letter stopped the next edit

**Found by** a tester of the OpenSearch sink.

**Symptom.** An old value did not fit a new column, and became a dead letter. The sink ran on without `--dead-letter`, as it may. When another column was widened, it stopped at that letter, at every start.

**Cause.** A refusal was known to be an old one only during a replay. The edit's fill met the same value again, and that passed for a new refusal.

**Fix.** A refusal is no new one if the progress has its letter, by whichever path it comes.

**Cost.** None.

**Tests.** `TestLetterThatAFillRefusesAgainStopsNoEdit` in `internal/sink`.
