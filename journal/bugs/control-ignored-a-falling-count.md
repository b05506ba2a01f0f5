# Control ignored a store whose count of synced writes fell

**Symptom.** A store whose machine is restored with its memory does not join again, so control never checked its disk. Only a peer could notice.

**Cause.** Control kept the highest count that it had heard, and dropped a lower one in silence.

**Fix.** Control ends the stream of a store whose count falls within one start. The store sets its data aside, and joins as a new store.
We did not have it merely join again, since it could make up the count meanwhile. Control does not remember the accusation, because an old report can also arrive late on a stream that the store has left.

**Left.** The store is not caught if it makes up the count before control next hears it. A hash of all its earlier reports would catch that too, but not a restore that loses only what control had yet to hear.

**Test.** `TestAStoreThatIsSetBackWithItsMemoryGivesUpItsDisk`.
