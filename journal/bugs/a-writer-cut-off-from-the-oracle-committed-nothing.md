# A Go writer that could not reach the oracle's node committed nothing

**Found by** a tester of the core, who broke single links.

**Symptom.** With only the link from a writer to the oracle's node broken, `client/kv` and `rangefeed kv put` committed nothing until it was mended. Both other control nodes would have forwarded their requests.

**Cause.** `pdconn` asks all nodes for timestamps, and so told each not to forward.

**Fix.** A request that no oracle has granted for two seconds goes to all nodes again, and they may forward it. The client stays with the one that grants it, and tries the oracle itself four times a second.

**Cost.** Such a writer waits for two seconds once, and then takes one more hop. In an overload it has the one share of all forwarded requests.

**Tests.** `TestAClientThatCannotReachTheOracleHasItsRequestsForwarded` in `internal/pdconn`.
