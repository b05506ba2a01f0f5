# The stock Go client's scan missed a locked empty value

**Found by** a tester of the clients.

**Symptom.** While a key with an empty value was locked, `Iter` of `txnkv.NewClient` left it out.

**Cause.** [The earlier fix](a-scan-missed-a-locked-empty-value.md) was only in `client/kv`.

**Fix.** If an empty value lies under or in a lock of a page, the store reports that lock in place of the page. The scanner then waits or pushes, and asks for the page again.

**Cost.** Such a page is read twice.

**Tests.** `TestScripts/read` and `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal`.
