# A snapshot never crossed a narrow link to capture

**Found by.** A tester of the fixes.

**Symptom.** The stores could send 1 Mbit/s to a capture node, and had one value of 4 MiB. [The live feed passed it](a-large-value-never-reached-capture.md) in 37 s. A snapshot had no row after 190 s, although the link was full all the time. At 3 Mbit/s it took 65 s, where the value needs 11.

**Cause.** `ask` in `internal/backfill` gives a whole call two seconds, and doubles that four times at most. Each retry begins the answer again, behind what is left of the last one. Replays and previous values use the same function.

**Fix,** not yet made. End a call for silence, and not for its length. The calls to one store share a connection, so bytes on it do not show that a given call is alive.

**Tests.** `TestRowsCrossALinkOnWhichOneAnswerOutlastsTheLongestTimeout`, marked as expected to fail.
