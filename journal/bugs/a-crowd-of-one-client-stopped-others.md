# The bound on open transactions let one client stop others

**Symptom.** A client left 4,096 transactions open. A transaction of another, with a key in each of over 64 ranges of one store, was then refused at every try. And while the first went on asking,
the store told the oracle of a delay of up to 300 ms, so the whole cluster shed.

**Cause.** [The bound](nothing-bounded-the-open-transactions.md) counted a transaction against its writer's share once for each range. The delay was the median writer's, and without certificates
each connection is a writer. Writers that are shed never reach the store's loop, so after two seconds even one connection was the median.

**Fix.** A transaction counts once against a share. In the median, a writer weighs as much as it has opened in the last two seconds or so, and one share more counts as refused nothing.

It counts until it has ended in every range in which it was let in. At first only its first range was looked at, so a writer that rolled back there got round its share altogether
(`TestATransactionCountsAgainstItsWriterUntilItHasEndedInEveryRange`).

A client could still sit on its crowd, end and open a few dozen a second, and so be the median for good. But to shed new transactions does not thin a crowd of old ones. So a store now tells of no delay for its crowd unless half
of it is new: under ten seconds old, or under two if it has over a minute to live and [few are being opened](a-lasting-surge-was-not-shed.md). In eight surges of 15,000 a second on real processes, with up to 7,016 open on a store, at most 49 were older.

**Cost.** A share may have locks in more ranges than before, up to the quota of locks. Beside an old crowd, each store refuses by itself until 2,048 new transactions are open.

**Still open.** A client that keeps 2,048 new transactions open, which takes over 200 a second on each store, and opens more than all others, is a surge in all that a store can see.
The others then keep [their shares](unused-timestamps-shed-other-clients.md) of the oracle's least rate. To shed only that client would not end the delay, since it can make up start timestamps, and stores cannot tell.

**What failed.** We thought of telling of no delay while only one host is refused. An honest surge from one host would then not be shed by its crowd, as soon as any other host wrote a little. We ran such a surge with that delay turned off.
It committed 178 and 141 a second, against 496 and 158 with it, on a machine so busy that the figures say little. But each store refuses different transactions then, and the promise is that in an overload all refuse the same.

**Tests.** `TestACrowdedStoreTakesASmallTransactionHoweverItsKeysAreSpread`, `TestAClientThatEndsNothingHasNobodyShed` and `TestAClientThatEndsLittleHasNobodyShed`. `TestAClientWhoseCrowdIsNewHasNobodyShed` is expected to fail.
