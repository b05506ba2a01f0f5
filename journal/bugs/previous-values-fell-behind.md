# A feed with previous values fell seconds behind

**Symptom.** With `before=true`, p99 lag was 2 to 6 s at a quarter of the reference load, against 22 ms without.

**Cause.** Batches were sealed faster than the stores could answer, and each waited for a round trip of its own.

**Fix.** [Leaders send the values, and a feed's own lookups take all that is ready](../previous-values.md).

**Test.** `TestFeedsShareValuesThatKeepUpWithSealsFasterThanARoundTrip` in `internal/capture/previous`, and
`TestBatchesThatAreReadyShareALookupButNoChangeOvertakesACheckpoint` in `internal/capture/serve`. `bench --scenario previous` shows it on a real cluster.
