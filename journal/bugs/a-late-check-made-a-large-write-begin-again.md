# A late check made a large write begin again

**Found by** a test, `TestOurWriterCommitsALargeValueOverANarrowLink`, which failed once on a crowded machine. We did not have its output, so we cannot be sure that this was its cause.

**Symptom.** A value of 4 MiB needs eight seconds at 4 Mbit/s. When its store's answers were held for 0.8 s in every five, `client/kv` had not committed it after twenty. One such moment cost all that had been sent before it.

**Cause.** While a request is late, its store is checked ten times a second, and one check that got no answer in half a second ended the request. That is cheap for a small one, but a large write was then sent again from its first byte.

**Fix.** A large write waits out a silence for as long as it would need at 2 Mbit/s, and for at most two seconds. With that, the same value commits at its first try.

**Cost.** A write of over 128 KiB leaves a store that has fallen silent later, by up to a second and a half. Smaller ones leave it as soon as before, and so do all if its port refuses connections.

**Tests.** `TestALargeWriteOutlastsAShortSilenceOfItsStore` in `client/kv`.
