# Malformed replies crashed a sink, and were believed by a client

**Found by** [fuzzing](../fuzzing.md), and the first of them by reading as its test was written. No node of ours and no sound OpenSearch sends such replies, but a proxy can send the last kind.

**Symptom.**

- The OpenSearch sink panicked at an index whose number of shards was negative or vast, since it allocated that many.
- `client/kv` took an oracle's answer that had no timestamp, and counted back from zero to the largest timestamps.
- Python's writer took a reply that was cut inside a value for a shorter value, and raised `IndexError` or `KeyError` at other malformed ones.
- Python's reader raised `KeyError` and the like at a line of the wrong shape. It did so too at a 503 whose JSON had an `error` without a `message`, which it should have tried again.

**Cause.** Each trusted the shape of a reply that it had not checked.

**Fix.** The sink stops at the first shard that has no primary. `client/kv` asks again. Python's writer raises `Unavailable`, which in a commit becomes `Aborted` or `Unknown`.
Its reader raises `BrokenFeed` at such a line, and goes by the status alone if it cannot read an error.

**Cost.** Two more checks for each line that Python reads.

**Tests.** `FuzzNoReplyOfOpenSearchCrashesOrHangsTheSink`, `FuzzAnOraclesAnswerIsRefusedOrGivesTheTimestampsUpToIt` and `python/tests/test_fuzz.py`.
