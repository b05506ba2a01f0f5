# A table that was emptied amid a reload spoiled the history

**Found by** an outside test of the ledger.

**How it showed.** While any reload of a table was under way, even of one prefix, the sink did not stop for missing rows. It wrote changes with no previous value, and no period closed again.

**Cause.** A reload excused all of the table's marks, but mends only the keys that its sweep has yet to pass.

**Fix.** With a history, only those keys are excused, and a table in other files only by a whole reload that has yet to begin. Otherwise the sink stops, and a new order for the whole table replaces the one under way.
Amid a change of rules no new order is taken, so that case still needs a backup.

**Test.** `TestAReloadOfSomeKeysLetsNoChangePastAnEmptiedTable`.
