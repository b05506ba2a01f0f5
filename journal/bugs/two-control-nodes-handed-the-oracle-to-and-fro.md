# Two control nodes handed the oracle to and fro

**Found by** a tester of the fixes.

**Symptom.** The stores reached only the last of three control nodes. The other two took turns as the oracle, every four seconds and without end. Each change stopped timestamps for a moment, and nothing was repaired or split.
If instead the first of its peers could not dial the others' `--listen` ports, the oracle ended up there, and nobody had a timestamp for over 30 s.

**Cause.** [An oracle that hears few stores resigns](an-oracle-that-nobody-could-dial-stayed-the-oracle.md), but it passed the lead to the first of its peers, whatever that one heard. It also compared itself with both peers together, so it could resign though neither would do better.

**Fix.** It compares itself with the one peer that hears most stores, of those that can dial another control node, and passes the lead to that one.

**Cost.** None.

**Tests.** `TestTheOracleGoesToTheOnlyNodeThatTheStoresReach` in `internal/control`, and `TestANodeThatCouldHaveNoRoundConfirmedIsNoSuccessor` in `internal/control/quorum`.
