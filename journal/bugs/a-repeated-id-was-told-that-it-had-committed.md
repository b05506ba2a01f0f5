# A repeated id was told that it had committed

**Symptom.** `POST /v1/txn` answered 200 for a transaction whose condition had never held, and which had written nothing.
Fifteen callers repeated their ids while the horizon was forced 56 times, and 147 of their 5,825 answers were wrong in that way.

**Cause.** A request with an id locks a marker key, and it locked a second one only if its conditions failed. A repeat looked for the two in turn.
If the horizon passed their commit in between, the repeat found only the first, and took that for a success. A horizon that nobody forces passes every commit too, hours later.

**Fix.** Each outcome now has a marker of its own, so no answer rests on a marker's absence. A repeat that finds neither gets a 503.
Looking for the first marker again would have saved a lock, but a new leader may have heard of a lower horizon, and show that marker once more.

**Test.** `checkIDsAtTheHorizon` in `TestKeysOverHTTP` failed before the fix, with both commit protocols.
