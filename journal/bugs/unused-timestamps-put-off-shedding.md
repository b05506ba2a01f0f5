# Unused timestamps put off shedding

**Symptom.** In the limiter's own test, a client took ten million timestamps and used none. Ten seconds later, an overload with a delay of 100 ms had next to nothing shed.

**Cause.** In calm the limiter takes the timestamps that it hands out for work that the stores have carried. It then lowered that guess by only two fifths a second.

**Fix.** While the stores have a queue, the guess falls within a tenth of a second or so to three times what is being asked for.

**Cost.** A stall at a low load makes the limiter forget a higher peak, and it may then shed a little more of the backlog.

**Test.** `TestUnusedTimestampsDoNotTurnSheddingOff`.
