# A transfer waited for a store that had stopped

**Symptom.** In a rolling restart, the first store caught up over a link of 200 Mbit/s. The second was stopped as soon as `status` said `ready`. In three runs of six, a write to every range then took 3.3 to 8 s, and otherwise about 0.3 s.

**Cause.** The stopping store handed some ranges to the first. Control still counted that one as slow, so it passed them on, some to the stopping store, which declines.
A range takes no writes during a transfer, and a transfer may last 500 ms plus the successor's longest recent echo. Echoes had queued behind the catch-up, so that limit was 5 to 6 s. `ee6a5eae` has the same rule.

**Fix.** After the first 500 ms, a transfer is given up as soon as its successor falls silent. In four runs the write then took 171 to 408 ms. Two of those had such transfers, which ended after 0.5 and 0.7 s.
We did not shorten the limit itself, since a successor that still answers may be behind a slow link.

**Test.** `TestATransferToASlowPeerEndsSoonOnceThatPeerHasStopped`.
