# An oracle that nobody could dial stayed while another node's disk was slow

**Found by** a tester of the fixes.

**Symptom.** The oracle's port for clients was cut off, and each sync of a second control node took 250 ms. There were no timestamps for a minute, where the cut alone costs about six seconds.

**Cause.** The oracle resigns after four looks in a row that show a better peer. A peer counts only if it finds a third node in the roll call, and the slow one often answered too late. Such a look began the count again.

**Fix.** A look that finds no successor at all leaves the count as it is. The oracle then resigned after 6 to 11 s.

**Cost.** None that we know of. It still resigns only on a look that shows a better peer.

**Tests.** `TestALookThatFindsNoSuccessorDoesNotKeepAnUnreachedOracleInPlace`.
