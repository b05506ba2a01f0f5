# The bound on open transactions let one client stop others

**Symptom.** A client left 4,096 transactions open. A transaction of another, with a key in each of over 64 ranges of one store, was then refused at every try. And while the first went on asking,
the store told the oracle of a delay of up to 300 ms, so the whole cluster shed.

**Cause.** [The bound](nothing-bounded-the-open-transactions.md) counted a transaction against its writer's share once for each range. The delay was the median writer's, and without certificates
each connection is a writer. Writers that are shed never reach the store's loop, so after two seconds even one connection was the median.

**Fix.** A transaction counts once against a share. In the median, a writer weighs as much as it has opened in the last two seconds or so, and one share more counts as refused nothing.

It counts until it has ended in every range in which it was let in. At first only its first range was looked at, so a writer that rolled back there got round its share altogether
(`TestATransactionCountsAgainstItsWriterUntilItHasEndedInEveryRange`).

**Cost.** A share may have locks in more ranges than before, up to the quota of locks.

**Still open.** A client that fills several shares at once looks like a surge for about three seconds. One that goes on ending and opening more than all others, and over 32 a second, looks like one for good.
The others then keep [their shares](unused-timestamps-shed-other-clients.md) of the oracle's least rate. To shed only that client would not end the delay, since it can make up start timestamps, and stores cannot tell.

**Tests.** `TestACrowdedStoreTakesASmallTransactionHoweverItsKeysAreSpread` and `TestAClientThatEndsNothingHasNobodyShed`. `TestAClientThatEndsLittleHasNobodyShed` is expected to fail.
