# A backup that was refused for its discards held no history

**Found by** a tester of the sinks, from reading the code.

**Symptom.** Restore a PostgreSQL destination from before a discard, and start its sink, which is refused until the discards are repeated. No hold was at the backup's checkpoint meanwhile.
So if the retention passed while the operator looked the discards up, the backup was too old, though a sink's start is said to take the hold back.

**Cause.** The check of the discards comes before the sink has the name, and only the name's owner sets its holds back.

**Fix.** The refused sink tells control what history it needs, and control keeps that as the hold of its place, `NAME.at-PLACE`, which goes once a sink runs there.
The sink's own holds stay where they are. The backup may be a copy, and an original's hold that was set back would lapse sooner.

**Cost.** A refused backup that is given up keeps history until that consumer is deleted, or for `--max-hold`.

**Tests.** `TestRestoredDatabaseDoesNotBillADiscardedVersion`.
