# A filter dropped a delete after a recovery

**Found by** a tester of the clients.

**Symptom.** `recover ranges` lost the change by which an invoice had come to match `where`. Its later delete never reached the ledger, and a period closed without the credit.

**Cause.** The filter took the store's previous value for the destination's. Kafka did the same when it gave a delete of an absent key no envelope.

**Fix.** After such a loss the destination is asked whether it has the row, and a sink that cannot ask stops. Every delete has an envelope. See [the rule](../outliving-a-loss-of-ranges.md), with the options that were dropped.

**Test.** `TestNoSinkTakesTheStoreForItsDestinationAfterALossOfRanges`.
