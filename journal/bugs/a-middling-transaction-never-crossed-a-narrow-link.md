# A transaction of 7 MB never crossed a link that carried one of 9 MB

**Found by** an outside test of the writers.

**Symptom.** At 10 Mbit/s, Python and Java gave `Aborted` after over 30 s, at every try. The same test found that Python's `write` raised `Unavailable`, which the manual does not list, while control had no quorum.

**Cause.** The oracle drops a sequenced commit whose parts arrive far apart. Two phases followed only after five drops, and five attempts did not fit in the writer's time. And `write` took its first timestamp outside the code that turns a failure into `Aborted`.

**Fix.** A bulky transaction turns to two phases at any drop once a sixth of its time has gone. Go still makes five attempts. The first timestamp's failure is `Aborted`.

**Tests.** `TestAWriteThatGetsNoTimestampIsAborted`, and two cases in `python/tests/test_one_call.py`. Java's earlier turn to two phases has no test of its own.
