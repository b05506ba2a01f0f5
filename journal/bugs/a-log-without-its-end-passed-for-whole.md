# A log without its end passed for whole

**What happened.** If the last segments of a log were deleted with their data files, or all of `log/` was, `backup check` found no problem.
`restore` then restored an earlier time and exited with 0. A copy of a location that is cut short leaves the same files.

**Cause.** Only a later file of the same partition showed that a segment had existed.

**Fix.** After each segment, the sink leaves a note in `ends/` whose name is the segment's last timestamp. A restore that cannot reach what all partitions of a log have noted needs `--at`.
That costs a write and a removal for each segment. Writing the note first would have made every kill of the sink look like damage.

**Left.** A location that is set back whole, notes included, still looks like one whose sink has stopped.

**Test.** `TestALogThatHasLostItsEndIsNoReasonToRestoreLess`.
