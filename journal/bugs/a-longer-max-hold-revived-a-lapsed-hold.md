# A longer `--max-hold` revived a hold that had lapsed

**Found by** a tester of the operator's tools.

**Symptom.** The runbook buys a consumer time with a longer `--max-hold`. Another consumer, which the horizon had long passed, was then listed with time left, and stopped all collection for that long.

**Cause.** Whether a hold had lapsed was worked out from the present flag, and never recorded.

**Fix.** Once a hold has lapsed and the horizon has passed it, control records that it is over. One that the horizon has yet to pass can still be saved.

**Cost.** None. A hold that lapsed under an earlier build is recorded within a second of the upgrade, so raise `--max-hold` only after that.

**Tests.** `TestALongerMaxHoldDoesNotReviveAHoldThatTheHorizonHasPassed`.
