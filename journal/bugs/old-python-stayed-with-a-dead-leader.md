# Release 0.0.3 of TiKV's Python client stayed with a dead leader

**Found by** a tester of the writers.

**Symptom.** The store that led a range was killed. Other clients went on at once, and this one failed at every try.

**Cause.** That release forgets a range only after a store's refusal, and never after a failed call.

**Fix, not yet made.** The cluster cannot reach such a client, so a program must connect again or use another release. Release 0.0.4 passed the same test.

**Tests.** `TestOldStockPythonLeavesALeaderThatHasDied` in `integration` is expected to fail.
