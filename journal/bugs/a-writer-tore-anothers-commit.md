# A writer tore another's acknowledged commit

**Symptom.** A writer met the secondary of a committed transaction and rolled it back. The feed had half of the commit. It could as well commit a secondary at another timestamp, or one whose transaction then rolled back.

**Cause.** A store took any client's word for a secondary. It also took any prewrite with the same start for a copy, so an impostor could put its own value under a key that the victim was about to lock.

**Fix.** A leader remembers who took each lock, and takes that writer's word alone. Any other request for a secondary has the holder pushed at the next tick, and waits for the primary's fate, unless it ends the primary in the same entry.
A leader forgets the writers when it takes over, and forgets a lock's when a second writer repeats its prewrite. That replaces the rule for commits below an inherited fence. A repeat must have the same value and primary, and one after the commit is refused.

**Cost.** Such a request takes a tick and a push longer, and the rollback of a secondary whose primary lives on gets no answer but "busy". A writer is a certificate's name on one host, or else one connection, so without
certificates three in four of the Go client's secondaries wait. We did not ask the primary for every secondary: at 400 stores that would be a call between two stores, and mostly a look-up at control, for each commit.
With that client in plaintext, at 5,000 commits a second on a quiet machine, lag rose from 12 to 42 ms at the median and from 21 to 56 ms at p99. Those are medians of three runs, against `3b47792`, and include the other fixes of that day.

**Tests.** `TestAWriterCannotTearAnothersAcknowledgedCommit` and `replica/impostor_test.go`.

## An impostor committed the primary

**Symptom.** An impostor committed a victim's primary at a timestamp from before its last prewrite. The later keys were rolled back, and the victim's own commit was acknowledged. Or it met a secondary, and locked and committed the primary itself.

**Fix.** Each lock has an owner, which is a hash of its certificate's name, and goes through Raft and to disk with it. Only the owner commits a primary or repeats a prewrite. The commit of a primary writes a marker with its owner,
and a push from another owner's locks is told that they are rolled back. Without certificates, the marker is written if the commit came on another connection than the lock. A commit that finds a marked primary at another timestamp than its own has an unknown outcome. An honest client never waits for that answer:
it takes a new timestamp only after a refusal, which binds every later leader. A refusal would be wrong too, since the primary has committed.

**Cost.** With certificates, ten bytes for each lock, a marker for each transaction until the horizon passes it, and one more seek for a push that finds a commit. Without them, a marker for three in four of the Go client's transactions.
An unknown outcome ends the batched stream that it is on, so we did not give it for every commit at another timestamp.

**Left, and why no store can mend it.** Without certificates, the impostor can still commit a part, though the victim no longer hears of a success. Take two runs. In one, a client writes only `a`, loses its connection after the prewrite,
and commits on a new one. In the other, it writes `a` and `z`, its prewrite of `z` is delayed, and an impostor sends those same bytes on a new connection. No prewrite says how many keys the transaction has in other ranges
(`txn_size` counts one range's, and `secondaries` is only for asynchronous commit), and no client echoes a secret from a reply. So all nodes have seen the same in both runs, for as long as the delay lasts. They must commit in the first, and so they do in the second.
TiKV's Go client even commits on another of its four connections while the first is open. The sender's address does not help: one client may have several, an impostor may have the victim's, and in plaintext it could as well send Raft's own messages.

**Tests.** `TestOnlyTheCertificateThatLockedAPrimaryCanCommitIt`, `TestALockDoesNotFollowAPrimaryThatAnotherCertificateTook`, `TestACommitThatAnImpostorForestalledIsNotAcknowledged`, and on real processes
`TestAnotherCertificateCannotCommitPartOfATransaction`.

## Our own writers send a secret

That argument holds only for clients that we cannot change. Ours now send a random tag with each write, and the store hashes it into the owner. So they are protected without certificates, and from others who share theirs.
The tag travels in the request's context, since TiKV's Go client batches requests on shared streams and passes on no metadata. It needs a prefix, because programs that were written for TiKV may set that field differently for each request.
On a cluster without certificates these writers now pay for an owner, as above. For stock clients the case lies [outside the fault model](../../internal/timeline/doc.go), and its expected failure is gone.

**Test.** `TestWithoutCertificatesNoOtherWriterCanCommitOurWritersPrimaries`.
