# Refused writers and deletes filled the reserve

**Found by** a tester of replication and storage.

**How it showed.** Three full stores refused a two-phase writer, and exited soon after. Each start left less room, until none could start. Deleting rows, as the error advised, did the same.

**Cause.** Only prewrites of values were refused. Each refusal is followed by a rollback, which wrote a record for each key, and a delete is a new version. Nothing limited either.

**Fix.** One rule, `lackOfRoom`, judges every write of a client that frees no lock. A full range refuses values and needless rollbacks. At a floor of three fifths of the reserve it also refuses deletes, locks of keys, cancels and checks that would write.
What ends a lock always passes. Followers tell their leaders of the floor from cluster version 3 on.

A store now looks at its disk after syncs, more often as room shrinks, where it had looked twice a second. It counts what is yet to be flushed, and the values of its locks, as used. It knows its room before it serves, so one that starts on its ballast is below the floor.

**Wrong guesses.** A floor at half of the reserve lets deletes add more than a compaction of them has room for. Letting rollbacks pass above the floor would leave none of that room for deletes.
With the floor alone, an unpaced writer still ended the first of three equal disks, while the other two had a little more room. So a leader that is short of room now stops for any full voter.

**Cost.** Deletes can be refused until a collection. A cancel that is refused leaves its client in doubt until then. A follower that is full beside a leader with ample room still fills up and stops, so that one disk cannot stop a cluster's writes.

**Tests.** `TestWhatAFullStoreRefusesTakesNoRoom` and `TestALeaderWithRoomDoesNotFillAQuorumOfItsFollowers`.
