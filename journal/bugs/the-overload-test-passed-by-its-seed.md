# The simulation's overloads ended in time only by their seed

**Symptom.** `TestAnOverloadEndsWithItsCause` passed on its one seed, and failed on about half of the others: too many transactions were let in by one store and refused by another, or a
stall of every store was not calm within 12 s. So any change to the store could turn it red.

**Causes.** There were three.

- When shedding began, the limiter still allowed its whole burst of 150 ms, on top of the 70 ms that were queued. The queues then passed the 300 ms at which each store refuses by itself.
- Beyond 8,192 held refusals, each was held for the same 1.5 s. The refused came back in waves, and between those the stores stood idle, at 1,600 commits a second of 1,950.
- A rollback of nothing that had waited too long got `ServerIsBusy`, so its client sent it again until it had run. After a stall there were two for each refused transaction.

**Fix.** The burst shrinks with the delay that is already there. Each refusal waits for a random part of the crowd. Such a rollback gets an error that ends it, unless its prewrite has arrived meanwhile.
Ten seeds now pass, with at most two thirds of the torn tries that are allowed, and calm within 9 s.

**What failed.** Starting the bucket with the whole delay as its debt shed a short burst that should cost only time. Spreading the holds below their cap shortened them in a deep overload, where 49% then committed in place of 56%.

That error made `rangefeed abort` say that the transaction had most likely committed, if its primary was not locked. Control now asks again
(`TestAbortDoesNotTakeABusyStoreToMeanThatTheTransactionHasCommitted`).

**Cost.** A prewrite that arrives after its refused rollback leaves a lock, which expires like a dead client's. At twice the peak, about 93% of it commits, where 95% did.

**Left.** A surge of 20 s at three times the peak committed under two thirds of it, and the checkpoint got up to 2.6 s old. [Longer holds](nothing-bounded-the-open-transactions.md) have since cured that.

**Test.** `TestAnOverloadEndsWithItsCauseOnOtherSeeds`. The limits are as they were, and a refused rollback still counts against calm.
