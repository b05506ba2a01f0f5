# Requests decoded to more than they were charged

**Symptom.** One prewrite of 120 KB on the wire took a store past 6 GiB. Another, with a packed list, took it to 5.4 GiB. Keys of 32 MiB in `ResolveLock` stayed in memory after their requests were answered.

**Cause.** The count of a request's fields stopped at the first that `protowire` refused, but the generated decoder accepts more: a group whose end has another number, and a packed
list whose last number runs on into the next field. A packed list counted as one field, and a context's list of traces was undercharged. `ResolveLock` did not check the length of its keys, of which a leader keeps samples.

**Fix.** A request that the two parsers might divide differently is malformed. A byte of a packed list or of a large context is charged 48. Every key has a limit, and so have the bounds of scans (8 KiB).

Two more were found later. Each of a request's contexts had 64 bytes free of that charge, and the decoder merges them, so a request kept 8.5 times what it was charged. Now only the first has.
And control decoded the requests of methods that it does not serve: a nested one of etcd's took it to 1.2 GiB, in stacks. It now declares only what it serves, and charges 48 for a byte in place of 32.

A feed kept that charge for as long as it was open, so a capture node dropped honest readers of 64 prefixes of 100 bytes from about the 830th on. We first lowered that to 8 once the feed was accepted.
But after a restart all readers wait for that at once, and were dropped at the same number. Now a feed's request is charged 8 from its decoding on, unless it has more prefixes than a feed may.

**Cost.** A store refuses those malformed requests, longer keys in `ResolveLock` and longer bounds. Requests with packed lists or large contexts, and those to control, are charged more, so fewer of them fit in a node's memory at once.

**Tests.** `TestFeedsOfManyPrefixesAreNotDroppedWhileTheyWaitToBeAccepted`, `TestFeedsOfManyPrefixesAreNotChargedAsIfTheyWereStillBeingDecoded`, `TestANestedRequestOfAMethodThatIsNotServedTakesNoMemory`, `TestAPrewriteIsRefusedOrChargedForWhatItDecodesTo`, `TestBadInputIsRefusedWithAdviceAndNeverReachesARange`, and on real processes `TestAFieldThatOnlyTheDecoderAcceptsDoesNotHideTheRestOfARequest`,
`TestAPrewriteWithAPackedListIsChargedForWhatItDecodesTo` and `TestAStoreKeepsNoHugeKeysOfRequestsThatItHasAnswered`.
