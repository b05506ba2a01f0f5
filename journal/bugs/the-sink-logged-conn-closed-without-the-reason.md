# The PostgreSQL sink logged "conn closed" without the reason

**Found by** a tester of the sinks.

**Symptom.** Behind a proxy that cut connections at random, about half of the sink's warnings said only "conn closed".

**Cause.** The driver looks ahead for a result's description. If that read fails, it closes the connection and forgets the error.

**Fix.** The sink's socket keeps its first failure, and the warning has that too.

**Cost.** None.

**Tests.** `TestAClosedConnectionSaysWhy`.
