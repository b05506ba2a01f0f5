# A damaged table ended every start of its store

**Symptom.** With a bad footer or a table cut short, every start failed. With a bad block the store started, led, and died at the next read. A file of values that
was cut short made Pebble panic. The documents said that such a store rejoins empty.

**Cause.** Only what Pebble calls corruption while it opens counted as damage, and it reads tables later.

**Fix.** Wrong bytes in a table or a file of values, or a wrong size at a start, leave the file `DAMAGED` in the directory. A failed read does not.
Retiring at once would be simple, but one bad block on each of three stores would then take every range with it. So a marked store stays stopped for up to 5 s, and
retires only if every range is resolved past a timestamp from that time, which shows a quorum without it. Otherwise it serves, with no compactions or sweeps, ends if it is asked
for what is damaged, and tries again when every range has three replicas. Damaged stores are thus replaced one after the other.

At first a quorum was all that it asked for, so it gave up a range's last good copy to two stores that were known to be damaged. Now stores tell control of their marks, and each range must also
have a voter on another store that has reported having none. A store is up from its greeting, and at first passed for sound until its first report
(`TestAStoreIsNotTakenForSoundUntilItHasSaidSo`). If all three of a range's stores are marked, they keep their data until an operator has moved one of the replicas to a sound store.

If a start itself needs the damaged bytes, the store can serve nothing, and retires its data as for a damaged log.

That still gave up the last good copy if the other two had damage that no read had met. Now control has every other store read all blocks of its tables and files of values, past both caches,
and each range must be *led* by one that has done so since the damage was found. A sound follower would not do, since it may lack commits that only a damaged leader could send it.
So control moves leaders off damaged stores. The mark holds the date of the damage, so that a store that keeps ending does not make the others begin again.
The check compares checksums itself. Pebble's own searches a bad block for a flipped bit, which took 33 s for a block of 1 MiB. An ordinary read stalled the store for as long, so now each block of 64 KiB or more is checked as it is read, at the cost of a second checksum.
A store that finds damage in this way marks itself and goes on serving. Damage that arises after the check is a second fault, as is damage to a Raft log, which only a start reads.

**Cost.** A start reads the manifest twice. A damaged store that is needed takes 5 s longer to start, and two that stop together cost their ranges those 5 s.
For each damaged store, all others read their disks once. The damaged one is replaced only after that, which on large disks takes hours instead of seconds. Draining it is quicker.

**Tests.** `TestAStoreWithADamagedTableSetsItsDataAsideAndRejoins`, `TestADamagedStoreServesItsOtherKeysWhileARangeNeedsIt`, `TestAStoreTooDamagedToStartAfterAPowerCutRejoins`,
`TestDamagedStoresRejoinOneAfterTheOtherAndLoseNothing`, `TestADamagedStoreKeepsARangeWhoseOtherStoresAreDamagedToo` and `TestADamagedStoreKeepsARangeWhoseOtherCopiesHaveDamageThatNoReadHasMet` in `internal/store`,
`TestLeadersLeaveDamagedStoresUnlessAllAreDamaged` in `internal/control/placement`, and `TestADamagedTableOrFileOfValuesMarksItsDirectory`, `TestAReadOfALargeBadBlockIsFatalAtOnce` and `TestACheckFindsDamageAnywhereInATableOrAFileOfValues` in `internal/store/engine`.
