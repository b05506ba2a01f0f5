# An HTTP call outlasted its limit

**Found by** a tester of the core.

**Symptom.** A range had no quorum, and 600 callers kept sending transactions of 2,000 keys that needed it, on three crowded cores. A request of 200 kB for another range got its 503 after 31 s. The manual says 15.

**Cause.** A dump of the late call's stack showed it reading its body. A saturated node reads 2 KiB from each client in turn, and the call's deadline does not reach that read.

**Fix.** The gateway reads no more of a body once the call's time is up, and answers 503 with `Connection: close`. Without that header, Go's server would read up to 256 KiB more before it answers, in the same turns.
A caller that is still sending may see the connection break instead of the 503. A caller that sends nothing at all is still ended by the node's own limit of 30 s.

**Beside it.** Those transactions' parts in the sound range [stayed locked](one-part-in-doubt-spread.md), and filled its store. That refused transactions of 200 keys, also after the flood, and still took those of one.

**Test.** `TestACallEndsInTimeThoughItsBodyComesSlowly` has a slow sender in place of the flood.
