# A hold from timestamp 0 had lapsed at once

**Found by** a tester of the operator's tools.

**Symptom.** Start a new cluster with `--gc-ttl 15s`, and write a key. Read from the beginning with `rangefeed tail --consumer billing --from 0`, and stop before acknowledging anything.
`consumer list` shows the hold as lapsed. Twenty seconds later the consumer gets `resume_too_old`, where it should have had 72 hours. With any timestamp of the cluster's own as `--from`, it resumes.

**Cause.** A hold's age is that of its timestamp, and 0 lies in 1970. A young cluster serves any starting point, so the hold is accepted.

**Fix.** This is a proposal, and has not been made. Count a hold's age from the cluster's founding at the earliest.

**Tests.** `TestAHoldFromTimestampZeroKeepsAYoungClustersHistory` is marked as expected to fail.
