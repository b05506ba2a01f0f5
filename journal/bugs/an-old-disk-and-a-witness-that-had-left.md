# An old disk can undo commits if a store that its range has just left is lost too

**This is open.** It was found by reading, and no seed or run has shown it.

**Symptom.** A range on stores 1, 2 and 3 moves from 1 to 4 while 3 is cut off, and commits. Then store 1's disk is lost, store 4 is away, and store 2 starts from a copy
that is older than the move. Stores 2 and 3 elect a leader without those commits, although only one of the range's present disks is bad.

It also takes that control has recorded no count of store 2's synced writes since the copy, so the move fell within about a second of it or store 2 was cut off from control. And store 1 must still
count as lost, which it does only while some other range has it. An old disk on store 1 that nobody notices would do as well.

**Cause.** Stores 2 and 3 see just what they would see if nothing had happened but the loss of store 1, and then they must go on. Only store 4 or control could tell them.

**What would close it.** Neither has been built.

- Before it excuses a lost witness, a replica asks every other store in the cluster. Any store that is down, even one that was emptied long ago, would then stop the range. It leaves the case of two old disks open.
- A range leaves joint consensus only once control has durably recorded counts of two old voters, taken after they had saved the joint state. Control would then refuse the old disk. This closes both
  cases, but control must tell each store what it has recorded, and each move of a repair would stay joint for a second or two more.
  That wait could be kept for the rare move that a staying voter has missed, if a witness also named the members of a change that is in its log and not yet applied.

**Test.** `TestAnOldDiskLosesNoCommitThoughAStoreThatTheRangeHasLeftIsLost`, which is expected to fail.
