# An unknown outcome broke a Go client's whole stream

**Found by** a tester of the watermark.

**Symptom.** After the horizon had passed some commits that were under way, they hung for two minutes, and the same client's other writers fell to a tenth of their rate.

**Cause.** The store failed the batch stream to say that one outcome was unknown, and the client repeated that commit.

**Fix.** Only that request gets a reply without a command. A forgotten commit gets the one region error that ends the client's tries. Only a try whose reply was lost can have committed, and the client is then undetermined already.

**Cost.** None.

**Tests.** `TestAnUnknownOutcomeIsNeverAReply` and `TestACommitWhoseReplyWasLostIsUndeterminedAtOnceAfterTheHorizonHasPassedIt`.
