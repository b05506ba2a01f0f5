# Moving an outgoing voter doubled up its rack

**Symptom.** Found by reading. A move of two replicas is cut short in joint consensus. An operator then moves one of the outgoing voters, and the
range ends with two of its three replicas in that voter's rack.

**Cause.** A move within a rack was always allowed, since it leaves the racks no worse. But an outgoing voter already has a successor there.

**Fix.** That exception no longer applies to an outgoing voter.

**Test.** `TestAMoveOfAnOutgoingVoterDoesNotPutTwoReplicasInItsRack` in `internal/control/placement`.
