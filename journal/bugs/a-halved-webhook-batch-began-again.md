# A halved webhook batch began again after each failure

**Symptom.** An endpoint took 40 kB in a request, and failed 7% of requests. The sink needed over a minute for one backlog, and posted the same events many times.
With limits on both size and rate, it never got through. No event was wrong or skipped.

**Cause.** A sink that has just started stages batches of 1 MB, and halves one each time that it gets a 413. It noted only whole batches as taken.
So any failure sent it back to the batch's first request, and it needed some sixty answers in a row without a failure.

**Fix.** The sink notes each request that is taken, and the smallest size that was refused. It makes no request whose answer follows from those.

**Test.** `TestAHalvedBatchGetsThroughALimitOnTheRate`.
