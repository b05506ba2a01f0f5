# The test of one small message waited for a store that no longer led

**Symptom.** `TestOneSmallMessageCannotMakeAStoreHoldGigabytes` timed out once on a crowded machine. It does so every time if the range's leader is moved just before the gets.

**Cause.** A store that does not lead answers each get in a few bytes, which fit in the socket. It has no reason to cut the client off, and the test waited for that.

**Fix.** The test sends its gets again, to the present leader, until one store has given every value or has cut a client off. Each round has the same gets and the same limit on memory, and a client must still be cut off.

**Cost.** None to the system, since only the test changed.
