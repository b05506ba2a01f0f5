# A new consumer forgot where it began

**Symptom.** The loop in the Python README, restarted on a quiet prefix, never printed what had been written while it
was down. `tail --consumer biling`, a typo, began from the present without a word.

**Cause.** A name existed only from its first acknowledgement, and until then each feed under it began at a fresh
timestamp. The README's loop acknowledged only checkpoints that covered something, so it could stay in that state for
days. Any reader was in it for a moment.

**Fix.** The feed itself creates the consumer at its starting point, durably and before it sends anything, and says
that the consumer is new. [The choices](../new-consumers.md).

**Tests.** `TestFeed/*/new_consumers`, `TestAConsumerStaysAtItsEarliestStartUntilItsFirstAck`, and
`TestPythonReadmeMissesNothingAcrossARestartOnAQuietPrefix`, which runs the README's own code.
