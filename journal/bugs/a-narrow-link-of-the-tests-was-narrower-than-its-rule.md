# A narrow link of the tests was narrower than its rule

**Found by** reading, after `TestOurWriterCommitsALargeValueOverANarrowLink` had failed once on a crowded machine.

**Symptom.** With that test and its five nodes on one core, beside twenty busy loops, it failed three times of three. We found three causes, and did not measure this one alone.

**Cause.** The tests' proxy slept for each chunk as long as the link needs for it, so each late waking was lost for good. The others are that [a late check made the write begin again](a-late-check-made-a-large-write-begin-again.md),
and that stores with so little time hold elections. The value must then be sent again to the new leader, which is right, and takes more than the test allows.

**Fix.** The proxy keeps the time at which the link is free again, and makes up for being late. On that core it now carries 512 KiB in each second, to within two in a hundred.
The test and its limit are unchanged, and an election can still fail it there.

**Cost.** After a cut or a stall, up to 1 MiB that has waited in the proxy arrives at once.

**Tests.** None of its own, since it shows only on a starved machine. `TestOurWriterCommitsALargeValueOverANarrowLink` and its neighbours use that link.
