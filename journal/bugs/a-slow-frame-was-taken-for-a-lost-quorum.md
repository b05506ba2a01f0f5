# A slow frame was taken for a lost quorum

**Found by** a tester of the core.

**Symptom.** While a large value crossed a narrow link to a capture node, heartbeats and `status` said `no_quorum` of a range that had one.

**Cause.** A store counted as silent from its last whole frame.

**Fix.** While its bytes keep coming the cause is `catching_up`, and the log points to the link.

**Cost.** None.

**Tests.** `TestAFrameThatIsSlowToArriveIsNotTakenForALostQuorum`.
