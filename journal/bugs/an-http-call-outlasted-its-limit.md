# An HTTP call outlasted its limit

**Found by** a tester of the core. It is still open.

**Symptom.** A range had no quorum, and 600 callers kept sending transactions of 2,000 keys that needed it, on three crowded cores. A request of 200 kB for another range got its 503 after 31 s. The manual says 15.

**Cause.** A dump of the late call's stack showed it reading its body. A saturated node reads 2 KiB from each client in turn, and the call's deadline does not reach that read.

**Options.** The gateway could stop reading at the deadline. But Go's server then reads up to 256 KiB more before it answers, in the same turns. To close the connection instead can lose the 503, which tells the caller that nothing was written. We built neither.

**Beside it.** Those transactions' parts in the sound range [stayed locked](one-part-in-doubt-spread.md), and filled its store. That refused transactions of 200 keys, also after the flood, and still took those of one.

**Test.** `TestACallEndsInTimeThoughItsBodyComesSlowly` is expected to fail. It has a slow sender in place of the flood.
