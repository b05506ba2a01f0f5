# A woken store drew a false spike on the web page

**Symptom.** A store was paused for four seconds under load. Its ranges had new leaders within a second. When it woke,
the chart showed the slowest range four seconds behind, while capture's checkpoint was under 100 ms old.

**Cause.** The chart took the oldest watermark of any store that control counted as a leader. A store that has just
woken is counted as one for a moment, with the watermark that it had before the pause.

**Fix.** A store counts as no further behind than the least resolved range, which the frontier knows by claims and terms.

**Test.** `TestAWokenStoresOldWatermarkIsNotLag`.
