# A snapshot never crossed ranges without rows

**Found by** a tester of the core.

**Symptom.** Put a capture node 40 ms from three stores, write the keys `a` and `z`, and split 1,500 empty ranges between them. `rangefeed tail --snapshot` takes five seconds.
Now run `rangefeed range transfer` on one of those ranges four times a second. The snapshot prints `a`, and then only heartbeats for the whole minute that it was given, while the feed goes on. Once leaders are at rest it takes five seconds again.
Deleted keys, or a partition that has few of the keys, should make such a stretch too, but have not been tried.

**Cause.** A snapshot remembers only the last row that it has sent. `turn` in `internal/capture/serve/snapshot.go` gives up its turn at any wait for a range that comes over a second after the last row,
even the five milliseconds before it asks a new leader. The next turn begins after that row again, and meets the next leader that has moved. A turn that was given up in this way is not lengthened either.

**Fix.** `Rows` says how far it has read when it stops, with or without rows, and the next turn begins there. A turn is given up only once it has itself waited for a second since its last row,
and only waits for the range whose rows are next count.

**Cost.** None. A reader that reconnects still begins after its last row, and so crosses the stretch again.

**Tests.** `TestASnapshotCrossesRangesWithoutRowsWhileLeadersMove` in `internal/capture/serve`, and `TestRowsThatStopSayHowFarTheyHaveComeWithoutARow` in `internal/lab/streamtest`.
