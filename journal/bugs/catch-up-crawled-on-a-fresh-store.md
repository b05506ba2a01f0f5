# A catch-up crawled on a store that had just started

**Symptom.** In seed 752 of the simulation, as it was then, a span was still catching up 40 s after the last fault.

**Cause.** A catch-up is meant to take at most eight slices, and their length was worked out once, from the store's
watermark. A store that has just started has none, so it chose the shortest slice. The gap was long, because the
oracle's clock had leapt. With the real limits, a day's gap would have taken 2,880 scans of each range.

**Fix.** The length is raised at the start of each slice.

**Test.** `TestACatchUpBegunBeforeItsStoresFirstWatermarkStillTakesFewSlices` in `internal/lab/streamtest`.
