# Release 0.0.3 of TiKV's Python client stayed with a dead leader

**Found by** a tester of the writers.

**Symptom.** The store that led a range was killed. Other clients went on at once, and this one failed at every try.

**Cause.** That release forgets a range only after a store's refusal, and never after a failed call.

**Fix.** The cluster cannot reach such a client. It is now [refused altogether](a-python-commit-succeeded-unwritten.md), with the way forward, and keeps this fault if an operator allows it.

**Cost.** That of the refusal.

**Tests.** `TestEveryCallOfEveryClientIsRightOrFailsUnderEveryRefusal` in `integration`.
