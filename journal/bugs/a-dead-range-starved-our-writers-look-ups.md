# The callers of a dead range starved our writer's other look-ups

**Found by** a tester of the fixes.

**Symptom.** A range had lost all its stores, and control had restarted. In one process, 3,000 callers of `client/kv` asked for its keys, each with a deadline of five seconds.
Every look-up of a sound range then took those five seconds too. With TiKV's own client it took milliseconds.

**Cause.** [Look-ups take turns](a-surge-of-look-ups-collapsed-our-writer.md), and control holds one of keys that no store has reported. Each of those used its whole turn, so the queue moved at 256 a second.

**Fix.** A look-up first asks control to answer at once, with the header `rangefeed-at-once`. If that names no range, it asks again in a second queue, and lets control hold it.

**Cost.** A look-up of an unreported range takes two calls.

**Tests.** `TestCallersOfAnUnreportedRangeDelayNoOtherLookUp` and `TestControlHoldsALookUpOfAnUnreportedRangeUnlessAskedNotTo` in `client/kv`.
