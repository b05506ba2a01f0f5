# A writer tore another's acknowledged commit

**Symptom.** A writer met the secondary of a committed transaction and rolled it back. The feed had half of the commit. It could as well commit a secondary at another timestamp, or one whose transaction then rolled back.

**Cause.** A store took any client's word for a secondary. It also took any prewrite with the same start for a copy, so an impostor could put its own value under a key that the victim was about to lock.

**Fix.** A leader remembers who took each lock, and takes that writer's word alone. Any other request for a secondary has the holder pushed at the next tick, and waits for the primary's fate, unless it ends the primary in the same entry.
A leader forgets the writers when it takes over, and forgets a lock's when a second writer repeats its prewrite. That replaces the rule for commits below an inherited fence. A repeat must have the same value and primary, and one after the commit is refused.

**Cost.** Such a request takes a tick and a push longer, and the rollback of a secondary whose primary lives on gets no answer but "busy". A writer is a certificate's name on one host, or else one connection, so without
certificates three in four of the Go client's secondaries wait. We did not ask the primary for every secondary: at 400 stores that would be a call between two stores, and mostly a look-up at control, for each commit.
With that client in plaintext, at 5,000 commits a second on a quiet machine, lag rose from 12 to 42 ms at the median and from 21 to 56 ms at p99. Those are medians of three runs, against `3b47792`, and include the other fixes of that day.

**Left.** An impostor can commit a victim's primary before the victim has locked its other keys, which are then rolled back. The protocol does not say how many keys a transaction has. Allowing only the lock's writer to commit a primary
would refuse honest clients after each change of leader or of connection. Refusing the victim's own commit for its other timestamp would tell a client that retries with a new one that its transaction had failed, when it had not.
Keeping a certificate's name in each lock would not do either: an impostor that meets a secondary can lock and commit the primary first, so each version would need the name too, and in plaintext there is none.
The commit need not come between the prewrites. It is enough that its timestamp does, and a primary accepts one that is some tens of milliseconds old.

**Tests.** `TestAWriterCannotTearAnothersAcknowledgedCommit` and `replica/impostor_test.go`, where `TestAWriterCannotCommitAnothersPrimaryBeforeItsLastPrewrite` is an expected failure.
