# A flood of reads has everybody's transactions shed

**Found by** a review of [shedding](../shedding.md), and later shown on real processes.

**Symptom.** One client keeps 10,000 reads open on each of 32 connections to each store. The oracle falls to its least rate of 1,000 timestamps a second, and sheds the others' transactions.
With three stores on one core, half of 500 honest transactions a second committed. With certificates, on two cores, it was 139. The checkpoint was at most 1.6 s old, every answer was right, and the writers had caught up two seconds after the flood.

**Cause.** Reads waited in the same queue as prewrites, and the oracle goes by the delay in that queue. A read needs no fresh timestamp, so shedding does not slow the client that causes the delay.

**A partial fix.** Reads now have a queue and a share of each turn of their own, and the oracle is not told how long they wait. With three stores on one core, the last 5 s of the flood
committed 480 and 523 of 500 transactions a second, against 425 and 414 before. Failed tries fell from 1,108 and 1,244 to 551 and 307. The checkpoint's greatest age was 2.5 and 1.9 s, against 1.9 and 2.2.

**Why it is still open.** Decoding and refusing the flood takes the stores' one core, so prewrites and peers' echoes really are slow at times. The oracle then sheds, mostly in the flood's first seconds.

**Tests.** `TestAFloodOfReadsKeepsNoBeginningWaiting` covers the queue. The row "a flood of reads" of `TestAnOverloadOfRealProcessesKeepsThePromises` is expected to fail.
