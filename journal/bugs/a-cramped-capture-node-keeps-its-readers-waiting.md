# A cramped capture node keeps its readers waiting

**Symptom.** With `--memory 64MiB --disk 8MiB` and all nodes on four cores, 100 MB of transactions left that node's readers up to 46 s behind, where 3 are allowed. Every answer was right.

**Cause.** The node cannot keep such a transaction, so each reader gets it from the stores, in slices of at most 512 KiB. Those reads share each store's budget for scans, which rests as long as it works.
On two cores one reader took 2.3 to 2.7 s over 90 MB, and six took 13 s. Each had the stores read it three times: to find it, to sample its keys, and to deliver it.

**Tried.** Sampling during the first pass cut the bytes that were read from 274 to 184 MB a reader. But one reader still took 2.3 to 2.8 s, six took 12.7 s, and the test's readers were up to 48 s behind. We undid it.

**Why it is still open.** The time grows with the number of readers unless they share one read. A node that cannot keep the transaction can share it only by having them read in step, and then one that stalls delays the others.
Going over `--disk`, or over the stores' budget for scans, would break other promises. Refusing such budgets would stop nodes that serve small transactions well. The default `--disk` holds 10 GiB of changes that wait.

**Test.** `TestNoWriterHoldsTheReadersOfACrampedCaptureNode` is expected to fail.
