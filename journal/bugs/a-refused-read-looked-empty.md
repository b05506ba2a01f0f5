# A refused scan or batch get looked empty in Java and Python

**Found by** an outside tester. A tester of the clients found more refusals that did the same. It reproduced on `f9a35a2`.

**Symptom.** A read that was too large, below the horizon, in the future, or had too many keys or too long a one, succeeded with no rows.

**Cause.** The refusal was only in the reply's `error`, and those clients read only the errors of pairs.

**Fix.** Every unary reply passes one function, `spellOut`, which repeats a refusal as a pair. A scan of keys no longer counts the values that it leaves out against the size of its reply.

**Cost.** Such reads now fail. Java's error for a get has the misleading words `raft_entry_too_large`, without which it would try for 40 s.

**Tests.** `TestEveryRefusalOfAUnaryReadIsAlsoAPairWithTheError` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`.
