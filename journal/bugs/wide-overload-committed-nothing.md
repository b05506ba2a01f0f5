# An overload of wide transactions committed almost nothing

**Symptom.** Offered 3,000 transactions of 100 keys a second, three stores that could manage about 1,100 committed 3 to
34, and held 32,000 elections in half a minute.

**Cause.** The load generator bounded what the cluster owed it at 8,192 calls, whatever their size. That was 800,000
keys, or more than seven seconds of work. A lock lives three seconds and a call was sent again after three, so nearly
every transaction was prewritten twice, saved to disk and then rolled back as abandoned.

**Fix.** A call weighs one, and one more for every four keys, as it does in the store.

**Test.** It went with the mechanism, when [the oracle began to shed](../shedding.md).

**Since then.** That fix protected the stores from inside the generator, which no real client does. `9da8a3d` removed it and its test, and
[the stores now refuse](../admission.md) what they cannot take.
