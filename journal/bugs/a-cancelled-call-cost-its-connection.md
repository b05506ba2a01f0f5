# A cancelled call cost its client the connection

**Symptom.** Under clients that cancelled calls at random moments, a capture node still charged 280 KB when all of their calls had ended, and stores cut off clients for not reading.
Of 48,000 reads that were cancelled about when they were answered, 60 to 100 stayed charged, and the store then closed a connection that had read everything. Any commit that was under way on it would have had an unknown outcome. No data was harmed.

**Cause.** gRPC drops a reply that is queued just after its call's reset, and never gives its buffer back. A store took that for a reply that had lain unread for ten seconds.
Other nodes knew not to time such a reply, but charge for it as long as the connection lasts. They still do: it errs on the safe side, and at worst costs a connection once clients have filled the node's budget.

**Fix.** After each reply, a store looks whether its call has been reset. If so, it writes that reply off when it would have cut the client off.
It does not forget it at once, since it may also be waiting behind a socket that is not read.

A context that has ended is no proof of a reset. A deadline ends it a moment earlier, and a client could use that moment to leave replies behind a shut window, uncharged.

**Tried, and undone.** We had the other nodes write such a reply off too, once the connection's queue had been empty. `TestManyScansOfRangesAtOnceCannotMakeControlHoldGigabytes` then failed two runs of five, once with 1.5 GiB.
The machine was busy, so that may have had another cause, but a connection is a smaller loss than a node. `TestAReplyThatIsLostToAResetIsNotChargedForGood` is expected to fail.

**Cost.** None that we could see. A lost reply still takes its room at a store for ten seconds, or two if room is short.

**Test.** `TestAClientThatGivesUpOnCallsKeepsItsConnection`.
