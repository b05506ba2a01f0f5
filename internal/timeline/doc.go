// Package timeline decides whether a cluster still holds everything up to a
// consumer's position, which is a timestamp and the string that the API calls
// its history.
//
// # Timelines
//
// As in PostgreSQL, a timeline is a stretch of a cluster's life with a unique
// id, and the cluster keeps the chain of those that led to its present one. A
// new one begins whenever disks may have been swapped for older ones with no
// process left to notice: when all control nodes have been down together, or all
// the replicas of some range. A position names its timeline. If that is not in
// the chain, the position is from another cluster or from after the backup.
//
// # Evidence
//
// That is enough for a backup of a stopped cluster, but not of a running one. Such
// a backup is, byte for byte, what a power cut at that moment would have left. So
// the cluster cannot know whether its last timeline went on after the disks' last
// write, and the position has to carry what is needed to find out.
//
// Control keeps two timestamps for each timeline. The mark is the oracle's saved
// upper bound. The settled timestamp is a few seconds old, and any stores' disks
// that control will admit hold every change at or below it. A position repeats
// both as its capture node last heard them. If control now has a lower value for
// either, then control's own disks were set back.
//
// A position also carries evidence: the count and digest of its feed's changes
// since a settled timestamp. If its timeline has ended and it lies above what was
// settled, the stores count those changes again, and the two sums must agree. The
// stores keep those changes even below the horizon. A position that cannot be checked
// all the same is refused.
//
// The package does no I/O and reads no clock.
//
// # What promise 13 covers
//
// Promise 13 protects consumers from a fault outside the model: every disk, or every store's disk, is replaced by an older
// copy or by another cluster's. The consumer must send its position's history. A bare timestamp or name cannot be protected.
//
//   - It holds whether the nodes were stopped, frozen or running when they were copied. But only a copy of a stopped cluster
//     is sure to start. Copies of running nodes start only if control's is taken last, and within about half a second of the
//     stores'. Otherwise the stores retire their data or control refuses to serve, and a position that only the stores could
//     judge gets 503. Such copies also put a range's disks out of step with each other, which the other promises do not
//     cover.
//   - It holds even if control and the capture nodes keep running while the stores are restored. A new timeline then begins,
//     and capture nodes drop what the stores may no longer hold. A capture node sends no further batch of the lost history
//     once any restored store serves. Until then nothing is lost, since the latest disks may yet be put back.
//   - If too many of a range's disks are refused or lost, its keys are not served from capture's log either. Their positions
//     get 503, and feeds without one get only heartbeats, until the range has a quorum again. The answer is not 409, since
//     the latest disks may yet be put back.
//   - A restored cluster may refuse a position that it does hold, if that was handed out after the copy was taken. A cluster
//     that was never set back never says that one of its own has diverged.
//   - The latest disks refuse a position from a copy, if they hold a change below it that the copy lacked.
//   - A position that cannot be checked is refused with resume_too_old. The stores keep the seconds that a check needs, even
//     below a forced horizon. So this happens only with more than 1,024 timelines above the horizon, to a position in one of
//     the shortest. If you know that no disk was set back, resume without history.
//   - A position that is resumed with other keys can get 400, if you may not read the keys of its last changes. That happens
//     only if it was handed to a certificate with another name or role, or if an earlier build wrote it for prefixes of over
//     2 KiB.
//
// If the clocks were set back too, a transaction that is open across a restore passes for a new transaction.
//
// # A position's history
//
//   - history is opaque, safe in a URL, and 100 to 200 characters long. If the feed's prefixes or bounds come to over 40
//     bytes, it grows with them, to 3,600 at most, or to 11,200 if start and end come to over 2 KiB. It differs between
//     checkpoints, and between feeds.
//   - Between two checkpoints, the history of a Go or Python reader also records, after a ~, which changes it has handed out
//     since the first. Only the same client library can resume from that, and a node answers 400. If a restore has lost any
//     of those changes, the reader fails with history_diverged. In commit order it does so before it hands out another
//     change, and in key order at the checkpoint that should have covered them.
//   - A history covers the keys of the feed that it came from, up to its own ts. With order=key, it says nothing of the
//     changes that came early.
//   - You may resume with other keys. If the position must be checked against the stores, and its last changes were to keys
//     that you may not read, you can get 400, unless it was handed to a consumer's certificate with your name. Read those
//     keys up to a later checkpoint first.
//   - After all control nodes, or two replicas of some range, have been down together, a position from the last few seconds
//     before that is checked against the stores. Until the ranges of its keys have answered, it gets 503, and so does any
//     older position. One that it is too late to check gets 410.
//   - A capture node that has had no answer from a quorum of control for half a second sends only heartbeats, until it has
//     one.
//
// # Restores that are outside the fault model
//
//   - Most of control's disks are lost or old. The control nodes refuse to serve, and say why. An operator can rebuild
//     control from the stores. If all were set back together, only a store can tell them. Stores that stopped within about
//     three seconds of the copy may notice nothing, and what control acknowledged in that time is then lost. With the log of
//     decisions on, a transaction that the feed has delivered, and whose writer has had no answer, may then roll back. Its
//     consumers are refused with history_diverged. A rebuild avoids that, unless a capture node fails too.
//   - A snapshot of a disk or file system is put back, or any other copy that is not noticed. It has exactly what a power
//     cut at that moment would have left. So, as after a power cut, the cluster keeps its id, serves its clients, and goes
//     on without a lost store. It declares a loss once a capture node that stayed up has reached it. A client that stayed up
//     could notice the difference too, and does not.
//   - One disk of a range is an old copy that is not noticed, and one of its recovery peers is lost. That is two of the
//     range's disks. A store counts as lost once an empty directory has started at its address, or after "rangefeed store
//     lost". A store that the range has left does not count. Even then the old disk is usually found out by its count of
//     synced writes, which control records about once a second and peers hear on every message.
//   - A machine that is restored with its memory. A store gives up its disk once control shows it one of its lost reports,
//     or if a peer has heard a higher count of synced writes from it than it now reports. It also does so on meeting a peer
//     that heard it in the lost time, and has stayed up. A restart of control forgets only the last second's reports.
//     Otherwise the restore goes unnoticed. The store is in a state that a pause would have left, and after a pause it must
//     go on at once. To catch every such restore, it would have to ask all who had heard from it before each answer
//     (journal/unnoticed-restores.md), and they would have to sync all that they hear. Restart the node before you connect
//     such a machine.
//
// # What no program could detect
//
// In each of these cases every node sees exactly what it would see in a correct run. The cases of restores suppose that no
// capture node or client remembers the lost time.
//
//   - A writer commits the primary of a stock TiKV client that has the same certificate name, or none, before that client
//     has locked all its keys. Those clients send no secret, and no request says that more keys are to come. So the stores
//     receive the same bytes from an honest client that has one key and commits on a new connection, and that commit must
//     succeed. The victim is never told of a success. Give each writer its own certificate, or use client/kv,
//     rangefeed.writer or io.rangefeed, which send a secret.
//   - All of control's disks are replaced by disk snapshots, and no store remembers anything later. Every disk is then what
//     a power cut at the time of the snapshot would have left, and after a power cut the cluster must serve unaided. A
//     consumer that was created after the snapshot is taken for a new one. With if_new=now it then starts at the present,
//     unless its capture node has outlived the restore. Resume with from and history, which the cluster checks.
//   - All disks are set back, and so are the clocks of control and of half of the stores that it hears. No disk then holds a
//     trace of the lost timestamps, and the other clocks could as well be the wrong ones. That is a power cut followed by a
//     clock error on some stores, from which the cluster must go on, so it can hand out the lost timestamps again. Check the
//     clocks before a restore.
//   - Machines are restored with their memory, and no node that ran meanwhile had heard from them in the lost time. Each is
//     in a state that a pause would have left too, and so is every other node. A pause must cost nothing, so they go on
//     without what they did in that time. Some hypervisors tell a machine that it was restored, by a generation id, which
//     Rangefeed does not read. Restore only disks.
//   - A batch that a capture node had already sent arrives after a restore. It was right when it was sent, and no node can
//     recall it. Its reader sees the same as if the batch had arrived just before the restore, and in both cases its
//     position is checked when it resumes.
//
// # Directories of different ages
//
// This list says what happens if you start directories of different ages together. Each disk records the history that it has
// been part of, and of two histories, the one in which all ranges worked most recently wins.
//
// That holds whether or not a copy is noticed. The one difference is that noticed copies of control wait for "restore
// --copied" first, and afterwards refuse a store of the original without stopping.
//
//   - What is started: One control node's directory from the backup, or from before a restore, beside a cluster that works.
//     What happens: It sets its data aside and rejoins. The way forward: None is needed.
//   - What is started: The same, before the restored cluster has worked for some seconds. What happens: That node waits. If
//     all three were starting, all wait, and say that there are two histories. The way forward: Empty that directory, and
//     restart all three.
//   - What is started: Two control nodes' directories from the backup, and the latest of the third, which a restore has
//     missed. What happens: All three wait, and say that a majority of their disks are behind. The way forward: Restore
//     every node again. If you meant no restore, put the latest directories back.
//   - What is started: One store's directory from the backup, beside a cluster that has gone on. What happens: It sets its
//     data aside and rejoins. The way forward: None is needed.
//   - What is started: One store's directory from before a restore, beside a cluster that works. What happens: The store
//     exits, with its data in place. The way forward: Give it an empty directory.
//   - What is started: The same, before the restored cluster has worked for some seconds. What happens: Control stops, since
//     its own disks then look like old copies. The way forward: Restore again, without that store.
//   - What is started: Control's directories from the backup, with the latest stores. What happens: Control stops, or the
//     stores exit. The way forward: Put control's latest directories back, or restore every node again.
//   - What is started: A backup that was unpacked over the old files. What happens: The same, since the stores' later files
//     win. The way forward: Restore again.
//   - What is started: All stores' directories from the backup, or from before a restore of the stores alone, with the
//     latest control. What happens: They set their data aside, and their ranges have no leader. The way forward: Put their
//     latest directories back, or restore every node again. If you have neither, go on from the old disks.
package timeline
