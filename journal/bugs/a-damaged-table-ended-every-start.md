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

If a start itself needs the damaged bytes, the store can serve nothing, and retires its data as for a damaged log. Damage that nobody has met yet cannot be allowed for. If the two other copies of a range then prove unreadable, its repair never ends, and so the retired data is never deleted.
Only a read of every other copy could show that in time. `TestADamagedStoreKeepsARangeWhoseOtherCopiesHaveDamageThatNoReadHasMet` is an expected failure.

**Cost.** A start reads the manifest twice. A damaged store that is needed takes 5 s longer to start, and two that stop together cost their ranges those 5 s.

**Tests.** `TestAStoreWithADamagedTableSetsItsDataAsideAndRejoins`, `TestADamagedStoreServesItsOtherKeysWhileARangeNeedsIt`, `TestAStoreTooDamagedToStartAfterAPowerCutRejoins`,
`TestDamagedStoresRejoinOneAfterTheOtherAndLoseNothing` and `TestADamagedStoreKeepsARangeWhoseOtherStoresAreDamagedToo` in `internal/store`, and `TestADamagedTableOrFileOfValuesMarksItsDirectory` in `internal/store/engine`.
