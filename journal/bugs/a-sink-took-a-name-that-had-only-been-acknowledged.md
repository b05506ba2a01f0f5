# A sink took a name that had only been acknowledged

**Found by** a tester of the sinks, in Parquet. The code is that of all four.

**Symptom.** Create a reader's name with `rangefeed consumer ack invoices TS`, as the tutorial does, and write a key. Before any feed is read under that name, run `rangefeed sink parquet --table invoices --to DIR --until NOW`, whose name is that of its table.
The sink exits with 0, and has moved the hold to the present. The reader is then refused under its name, and once the retention has passed, from `TS` too. If one feed has been read under the name, the sink is refused instead.
A reader that brings its own `from`, and uses its name only to acknowledge, is open to this for good.

**Cause.** [A name's owner](readers-shared-a-name-and-missed-changes.md) is set by its first feed, and an acknowledgement sets none. `Hold.Admit` lets anybody take a hold without an owner, since those of an earlier build's sinks have none either.

**Fix.** Control refuses every report of a sink without progress, and so its question for the name, if that name has a hold without an owner and no sink has reported under it.
That covers the report of its start and of its failure, which would otherwise have made the name a sink's. An earlier build's sink has progress, and passes. The names of readers of an earlier build are protected too.

**Cost.** A name cannot be prepared for a new sink with `consumer ack`. To keep history for one, acknowledge another name, and delete that once the sink has started.

**Tests.** `TestASinkLeavesANameAloneThatHasOnlyBeenAcknowledged`.
