# A standby discarded a later letter

An outside tester started two copies with `--standby --discard KEY`. The key later had a sound version that waited for a wider column. A takeover discarded it, and its period closed without it.

Each turn of a standby took a new time for its orders. The process now takes one timestamp as it starts, and an order for a whole key covers no version above that. Corrections are still looked up at the takeover, since the start may lie below the horizon by then.

The test is `TestAStandbyLeavesLaterLettersOfADiscardedKey`.
