# Two widened columns could not both be named

**Found by** a tester of the sinks.

**Symptom.** The Kafka sink asked for `--reader-scale` for one column and then for another, and refused the two flags together. Only commas worked, which nothing said.

**Cause.** A flag takes one value unless it is marked as repeatable, and neither this one nor `--reader-type` was.

**Fix.** Both are now, and their help says so.

**Test.** `TestKafkasReaderFlagsTakeOneColumnEach`.

**Cost.** None.

Both flags, and their test, have since given way to [a new topic](../kafka-column-types.md).
