# A repeated discard waited, and was then billed

**Found by** a tester of the clients and connectors.

**Symptom.** A version was discarded after the last backup. Later its column was widened, and the key got the same value again, or a new misfit. The database was restored, and the discard was repeated as the guide says.
The sink exited with 0. Once the flags were taken off, the version was billed in a period that had been closed without it.

**Cause.** An order gives a version up only if the store now has another value that fits. This key had none, so the version became a dead letter, which the next start replayed.

**Fix.** That condition is for making the decision, and a repeated order has been decided. With `--discards-repeated`, an order that names a version needs only some later version of its key. That one is then written, or is a letter of its own.

**Cost.** One more read of the key's changes, for such an order.

**Tests.** `TestRepeatedDiscardHoldsWhateverTheKeyHasNow`.
