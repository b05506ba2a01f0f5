# An HTTP request with an id committed, and got the answer of a refusal

**Found by** an outside test of the writers.

**Symptom.** A capture node lost the stores' answers for 15 s. A payment with an id had committed, and got 503 `unavailable`, which the manual says to drop.

**Cause.** The gateway chose 503 on purpose, to invite a repeat. The manual later gave that answer the meaning that nothing was written.

**Fix.** An unknown outcome is 504 `outcome_unknown`, with an id or without.

**Test.** `TestARequestThatMayHaveCommittedIsNeverAnsweredAsARefusal`.
