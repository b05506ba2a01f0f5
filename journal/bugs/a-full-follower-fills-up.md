# A full follower beside a leader with ample room fills up

**Found** while fixing the bugs of full disks. It is still open.

**Symptom.** The follower uses up its reserve and stops. Its ranges go on with their other two stores.

**Cause.** A leader with ample room refuses values only if no quorum has room, so that one small disk does not stop the writers. The full follower still stores every entry.

**Test.** `TestAFullFollowerTakesNoMoreValues`, which is expected to fail. It shows the cause, and fills no disk.
