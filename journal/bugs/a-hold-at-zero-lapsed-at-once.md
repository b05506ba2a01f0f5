# A hold at 0 lapsed at once

**Found by** a tester of the operator's tools.

**Symptom.** A named consumer that read a young cluster with `--from 0`, and stopped before its first acknowledgement, lost its place after `--gc-ttl`.

**Cause.** Its hold was dated 1970.

**Fix.** A hold ages from the founding at the earliest.

**Cost.** None.

**Tests.** `TestAHoldAtZeroLastsAsLongAsOneFromTheFounding`.
