# The least memory never let readers catch up

**Found by** an outside test of capture's limits. **It is only half mended.**

**Symptom.** With `--memory` of 32 or 64 MiB, ten readers that began 25 s behind were 60 s behind a minute later. The node had collected its garbage over 9,000 times.

**Causes.** The collector's limit was 24 MiB, which the live heap nearly filled. And with 32 MiB a slice has 256 KiB, so a transaction of 800 kB is read from the stores several times.

**Fix.** The limit is now at least the 64 MiB that a budget of 128 MiB gives. The node then collected 235 and 333 times, and took 116 MiB. That has no test of its own.

**Left.** On crowded cores the readers still fell behind with 32 MiB, in both runs, and with 64 MiB in one, while with 128 MiB they caught up in 32 s. The next step is to give replays at least the 16 MiB that they have at 128 MiB. That would take the spools out of `verify`'s small capture node, whose disk would then be too small for them, so it needs a larger disk in the same change.
