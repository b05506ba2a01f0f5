# A slow scan cost key order its checkpoints

**Symptom.** Found by reading, and shown by a test. A feed with `order=key` was reading old changes from the stores while a lock held one of its ranges back, as one does whose primary is in a range without a quorum.
If one scan took 5 s, or waited that long for its turn, the feed left that range out. It then sent no checkpoint, and never reached its `until`, for as long as the lock stayed. The stores would have given it everything below the lock.

**Cause.** A [detour](key-order-stopped-at-a-gap-or-a-megabyte.md) took any long wait for the stores to be a wait for the range that was furthest behind. Turns are slow in just such an outage, since other readers' scans wait for the dead range.

**Fix.** A cursor that waits for a scan takes a detour only if that scan has had to wait for a range, and has brought nothing since.

**Cost.** A feed that does need a detour takes it only after its scan has had a turn and has been turned away once.
After a restart of capture in an outage, 40 such feeds all went on within 6 s, where it had been 5 s. Beside ten feeds in commit order, whose scans kept the turns, it took 10 to 30 s, where it had been 5 to 10 s.

**Test.** `TestByKeyTakesNoDetourForScansThatAreOnlySlowOrQueued`.
