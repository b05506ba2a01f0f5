# A value that was corrected at once stayed a dead letter in OpenSearch

**Found by** a tester of the sinks.

**Symptom.** Eight writers gave key after key a value that the mapping refused, and at once a good one. The index ended up right, but a few keys in a thousand stayed letters, with their alert, until the sink was restarted.

**Cause.** This is what remains of [an earlier bug](a-corrected-value-stayed-a-dead-letter.md). `runner.settle` asks the store once, as of the checkpoint. In key order, the correction may have been written before the refusal came, and yet lie above that checkpoint.

**Fix.** A new letter notes the newest change that had been written when it was made. The store is asked about it at each commit until the checkpoint has passed that.

**Cost.** A letter may be looked up a few times, and not once.

**Tests.** `TestCorrectionAboveTheCheckpointSettlesItsLetter`.
