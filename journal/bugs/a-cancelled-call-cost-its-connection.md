# A cancelled call cost its client the connection

**Symptom.** Under clients that cancelled calls at random moments, a capture node still charged 280 KB when all of their calls had ended, and stores cut off clients for not reading.
Of 48,000 reads that were cancelled about when they were answered, 60 to 100 stayed charged, and the store then closed a connection that had read everything. Any commit that was under way on it would have had an unknown outcome. No data was harmed.

**Cause.** gRPC drops a reply that is queued just after its call's reset, and never gives its buffer back. A store took that for a reply that had lain unread for ten seconds.
Other nodes knew not to time such a reply, but charged for it as long as the connection lasted. That could cost the connection, once clients had filled the node's budget.

**Fix.** After each reply, a store looks whether its call has been reset. If so, it writes that reply off when it would have cut the client off.
It does not forget it at once, since it may also be waiting behind a socket that is not read.

A context that has ended is no proof of a reset. A deadline ends it a moment earlier, and a client could use that moment to leave replies behind a shut window, uncharged.

The other nodes keep a weak pointer to something that only such a reply's buffer refers to, and write the reply off once Go has collected that. So a reply that still takes memory is always charged.

**Tried, and undone.** At first we had the other nodes write such a reply off too, once the connection's queue had been empty. `TestManyScansOfRangesAtOnceCannotMakeControlHoldGigabytes` then failed two runs of five, once with 1.5 GiB.
The machine was busy, so that may have had another cause, but a connection is a smaller loss than a node. With the weak pointer, that test passed five runs of five, at up to 693 MiB.

**Cost.** None that we could see. A lost reply still takes its room at a store for ten seconds, or two if room is short. At other nodes it is charged until the next collection, which is at most two minutes away, and each reply makes two more small allocations.

**Tests.** `TestAClientThatGivesUpOnCallsKeepsItsConnection`, `TestAClientThatGivesUpOnCallsIsLeftWithNoCharge` and `TestAReplyThatIsLostToAResetIsChargedForJustAsLongAsItIsKept`.
