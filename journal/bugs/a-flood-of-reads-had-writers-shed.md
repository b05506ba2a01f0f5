# A flood of reads has everybody's transactions shed

**Found by** a review of [shedding](../shedding.md), and later shown on real processes.

**Symptom.** One client keeps 10,000 reads open on each of 32 connections to each store. The oracle falls to its least rate of 1,000 timestamps a second, and sheds the others' transactions.
With three stores on one core, half of 500 honest transactions a second committed. With certificates, on two cores, it was 139. The checkpoint was at most 1.6 s old, every answer was right, and the writers had caught up two seconds after the flood.

**Cause.** Reads wait in the same queue as prewrites, and the oracle goes by the delay in that queue. A read needs no fresh timestamp, so shedding does not slow the client that causes the delay.

**Why it is open.** We have tried no fix. To leave reads out of the delay would let in transactions that then wait behind those reads, with their locks held. Reads would need a queue and a share of their own,
which changes how every overload ends, and [small changes there](cheap-requests-held-the-checkpoint.md) have made things worse before.

**Test.** The row "a flood of reads" of `TestAnOverloadOfRealProcessesKeepsThePromises` is expected to fail.
