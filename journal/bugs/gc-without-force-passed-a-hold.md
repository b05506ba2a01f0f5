# `gc` without `--force` passed a hold

**Found by** a tester of replication.

**Symptom.** A call with a horizon just ahead of the oracle succeeded, and passed the retention and every hold, when the oracle's answer was a second late.

**Cause.** For a horizon in the future, `postGC` dropped the refusal and counted on the resolved timestamp to refuse with a better message. That was read later, and could have passed the horizon by then.

**Fix.** A refusal is final.

**Cost.** Such a call is now refused for the retention or a hold, and for the resolved timestamp only if it is forced.

**Tests.** `TestAHorizonAheadOfTheOracleStillRespectsTheRetention`.
