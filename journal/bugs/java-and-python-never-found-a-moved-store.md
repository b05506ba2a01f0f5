# TiKV's Java and Python clients never found a store that had moved

**Found by** a tester of the writers.

**Symptom.** A store restarted at another address and led a range again. Both clients failed at every try for as long as the tester waited. Python's commits could then return with nothing written.

**Cause.** Neither client forgets a store's address after a refused connection. Java then sends a raw get to the range's followers, and stores did not serve that call.

**Fix.** Stores answer it, with an error that says what to use. Java takes any reply for a leader's, and sends its request there. A follower then tells Java that the leader's store does not match,
in place of who leads, and so Java asks control for that store's address. Python's client is [refused altogether](a-python-commit-succeeded-unwritten.md), and keeps this fault if an operator allows it.

**Cost.** After a change of leader, Java makes two look-ups at control in place of none.

**Tests.** `TestStockJavaFindsAStoreAtANewAddress` in `integration`. `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal` shows Python's refusal.
