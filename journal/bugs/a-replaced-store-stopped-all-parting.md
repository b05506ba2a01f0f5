# A replaced store kept all others from parting

**Found by** a tester of replication and storage.

**How it showed.** One of three stores was replaced at a new address, and was never removed. After a later death, a store that restarted waited for the dead one.

**Cause.** Nobody parts while over a third of the stores are down, and the replaced store counted.

**Fix.** A store that is down and holds no replica is left out of both counts, once control knows every range. We did not go by whether its absence has begun, since a cold start of control ends all absences.

**Cost.** None.

**Tests.** `TestAStoreThatWasReplacedDoesNotKeepOthersFromParting`.
