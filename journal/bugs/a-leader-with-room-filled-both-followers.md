# A leader with room filled both of its followers

**Found by** a tester of the operator's tools.

**Symptom.** Plain writes filled three stores, of which one had a larger disk. The two that were full gave it all their leads, and it went on taking values.
Both filled their disks to the last byte and ended. Each was then started again, was needed for a quorum, and used up its ballast. After that neither could start, and nothing could be read or deleted until their directories were copied to larger disks.

**Cause.** A leader looked only at its own disk, and a follower cannot refuse what its leader sends.

**Fix.** Every frame says whether its sender is full. A leader takes a value only while a quorum of its range's voters is alive and not full. Deletes and commits pass, as they do on a store that is full itself.
One full follower alone stops nothing. It may still fill its disk and stop, and is then replaced, as before.

**Cost.** One byte in each frame, and new numbers for both protocols between nodes, so that earlier builds are refused. A range with one store full and another away refuses values, where it took them until the full one stopped.

**Tests.** `TestALeaderWithRoomDoesNotFillAQuorumOfItsFollowers`, and `TestALeaderRefusesValuesWhileBothOfItsFollowersAreFull`, which its finder wrote.
