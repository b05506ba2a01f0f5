# A range without a quorum lost its name when control restarted

**Symptom.** Two of a range's stores were down, and `status` said `range 2 on store 1: no quorum`. After a restart of all control nodes it said `range 0 on store 0`, as did heartbeats.
The page said that the stores were on time, and blamed the capture node. That node's lag was given as 6.8 s, while its readers were 24 s behind. The feed itself waited, as it should.

**Cause.** Control keeps no directory on disk, and learns of each range from its leader. A range without one is then only a gap between the others. Its restart also begins a timeline,
so each capture node subscribes anew and forgets the names that it had. If its checkpoint is over ten seconds old, it starts from the present and serves the gap from the stores. Its lag counts from there.

**Fixed.** Nothing that is written for people names a range 0 any more. `status`, the page and the Go client say that no store has reported the range, and the page gives its first key.
Both `status` and the page say that the wait may be longer than the lag. It costs nothing.

**Still open.** The range and its stores are not named, `held_by` has zeros for them, and the lag is too short. We have not tried a fix. Followers would have to report ranges that have no leader,
and control would have to keep those apart from the directory, since a follower's idea of a range may be stale. Keeping a capture node's old names would not do: they would not outlast its own restart, and might be wrong after a restore.

**Tests.** `TestARangeThatNoStoreHasReportedIsGivenNoNumber` and `TestVerdictNamesTheCause`. `TestARangeWithoutAQuorumIsStillNamedAfterARestartOfControl` is marked as expected to fail.
