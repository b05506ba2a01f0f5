# A snapshot never crossed a narrow link to capture

**Found by.** A tester of the fixes.

**Symptom.** The stores could send 1 Mbit/s to a capture node, and had one value of 4 MiB. [The live feed passed it](a-large-value-never-reached-capture.md) in 37 s. A snapshot had no row after 190 s, although the link was full all the time. At 3 Mbit/s it took 65 s, where the value needs 11.

**Cause.** `ask` in `internal/backfill` gives a whole call two seconds, and doubles that four times at most. Each retry begins the answer again, behind what is left of the last one. Replays and previous values use the same function.

**Fix.** A call ends for silence on its connection, and not for its length. The calls to one store share that connection, so its bytes do not show that a given call is alive.
A call's length is therefore limited too, but to 128 times the first timeout, and that doubles up to over two hours.

**Cost.** A store that answers some calls and never others holds one of those for four minutes, where it was two seconds. A snapshot's turn still ends a call, and doubles until the answer fits in it, so such a value takes up to three times as long as the link needs.

**Tests.** `TestRowsCrossALinkOnWhichOneAnswerOutlastsTheLongestTimeout`. Its limit of five seconds is counted in the link's own time, so that a crowded machine does not use it up.
