# Large transactions held the checkpoint for longer than promised

**Symptom.** 160 MB held it for 3.8 to 7.3 s on four cores, where 3.6 are allowed, and a million tiny keys for 11.8 s. `verify` could not
notice, since it locked only a few megabytes.

**Cause.** A store took up to 1 GiB of keys and any amount of values, but ends only so many locks a second.

**Fix.** [A limit](../lock-limits.md) on a transaction's locks and on a store's.

**Tests.** `TestATransactionIsRefusedAtItsLimitAndToldWhichThatIs`, `TestAClientThatFillsTheStoresWithLocksStopsNoOtherWriter`, the writer
`largest` of `verify`, and the simulation's client that fills a store.
