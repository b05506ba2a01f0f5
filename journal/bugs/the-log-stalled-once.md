# `sink backup` stalled once

**Found by** our own tests.

**Symptom.** The backup's log was once seen to stall. The cause is unknown.

**What was tried.** [Kills, pauses and undone demotions](../standby.md) did not repeat it. Nor did 50 more random kills and pauses under load, after each of which the log went on within six seconds.
We also made all of the sink's connections fall silent without a reset, 15 times under load. It went on within 16 s each time.

**Verdict.** The tests' harness of that time killed every background command after three minutes, which would look the same. No stall has been seen since that was mended.
That is no proof, so it stays among the known issues. It has no marked test, since no known fault brings it about.
