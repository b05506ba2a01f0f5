# A feed renewed the lease of a capture node that was closing

**Symptom.** The race detector failed `TestStalledReadersOfTheLargestValuesAreDroppedOnceTheyHoldTooMuch`. We saw no harm, but a `sync.WaitGroup` that is used so may panic, and the node would then not stop cleanly.

**Cause.** A node that stops closes the connections of stalled HTTP readers, and does not wait for their handlers. One of those began a renewal of the lease while `Close` was waiting for the last. The check of a position could do the same.

**Fix.** Both are closed under their lock, and begin nothing after that. It costs nothing.

**Tests.** `serve/close_test.go`.
