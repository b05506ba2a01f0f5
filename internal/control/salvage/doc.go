// Package salvage plans how to bring back the keys whose ranges have lost their quorums.
//
// No old range is revived. Each stretch of such keys becomes a new range, made from the latest replica
// that is left, or empty if none is. Every other replica of those keys is destroyed.
//
// The plan rests on the replicas alone, since control's directory has only what leaders have reported.
// The package does no I/O.
//
// # The steps of a recovery
//
// Control takes a survey: it asks every store that is left for its replicas (control/salvage). For each key, the latest
// replica is the one with the highest version, and then the most applied entries. If that replica's range has no leader and
// cannot elect one, the key is in a gap. So is a key that no replica has. A leader does not count if its quorum needs a lost
// store. A plan counts only once two surveys in a row have given it.
//
// A confirmed recovery takes these steps:
//
//  1. It writes the lost stores off, in one write that also begins a timeline. Control gives them no more timestamps, and
//     the other stores ignore their frames. So two lost stores that were really only cut off cannot confirm a commit, though
//     they have a quorum of their old ranges.
//  2. It surveys the stores again. Each answers only in the new timeline, so none still listens to a lost store, or waits
//     for one. A replica that has missed a split or merge must now catch up.
//  3. It declares a loss of any commit up to the present, which begins another timeline. The loss has no lower bound, since
//     a replica may be any distance behind. It covers all keys, since a lost primary or part can leave a transaction
//     unfinished in a sound range.
//  4. It makes the final plan. A store takes orders only in the timeline that they name, so no late order of an earlier
//     attempt can follow this survey.
//  5. It destroys the outdated replicas of the gaps.
//  6. It turns each latest replica into new ranges, with new ids and higher versions, in one write of that store. The two
//     other voters start empty and get snapshots. A store refuses an order if the replica has applied an entry or sent a
//     snapshot since the survey. Its range may then be working again, so the recovery stops, and can be run again.
//
// A new range has the versions that its source, that latest replica, had applied, and nothing else. The rest of the source's
// log may never have been committed. Its locks are dropped, since an old one could commit below a checkpoint that was
// already sent. Locks in other ranges then end as usual. They commit if their primary or another part has a commit that
// survived, and otherwise roll back. No transaction from before the loss can take another lock.
//
// Each capture node sets its log aside, so that all feeds agree with the stores. A position from before the loss has its
// evidence counted afresh when it is resumed.
//
// A backup that was under way is refused when it ends, since its later files could lack rows that its timestamp had.
//
// # Until a range has been copied
//
// A new range elects its source as leader at once, and then answers reads and lets the checkpoint go on. It refuses writes
// until a second store has it, so no new commit rests on one disk. Each source sends 128 MiB a second, to two receivers for
// each range. In two cases the checkpoint waits for a range's copy too:
//
//   - The source's store restarts before the copy has ended.
//   - A new sequenced transaction tries to write the range, and a fault seals one of its other parts.
package salvage
