# A replacement of an index was neither whole nor private

**Who found it.** An outside test of the destinations, and one that followed the manual as a newcomer.

**How it showed.** Each of these ended without an error.

1. With `--snapshot=false` or a misspelt prefix, searches moved to an index with 0 of 100 rows.
2. The manual's only command had no tables file, so searches moved to an index with the phone numbers and drafts that the old one withheld.
3. A sink with two tables had one replaced, and was then deleted as the log advised. The other index answered with old amounts for ever.
4. A user removed the old name after the move. The sink took the new index out of the user's own alias, which then found 10 of 110 rows.

**The cause.** The move compared only timestamps and dead letters, so "has all that the old one has" meant "is no older". And the sink inferred from a missing alias that the move was still to come.

**The fix.** One rule, in `opensearch/replaceable.go`: a replacement has the old index's keys, withholds at least as much, and leaves no searchable table of the old sink behind. The old sink's progress has recorded all three. The rule is checked before a connection changes anything, and again at the move, since the old sink may have taken an order meanwhile. The move adds a hidden alias in the same step, which records that it has happened. An index that an earlier release has moved gets that alias at its next start with `--replace`.

| Option for completeness | Verdict |
|---|---|
| Look up each of the old index's ids in the new one | It stops the sink for a scan of the whole index. It also refuses rightly missing rows: those that were deleted after the old sink stopped, or that a new `where` leaves out |
| Compare the counts of rows | The same, and two errors can cancel |
| **Compare the recorded keys, and demand the snapshot** | Chosen. It costs a few requests at the start and at the move |

Wider keys are refused too, since they can take in a neighbouring table's withheld values.

**What it costs.** A replacement can no longer change the keys or lift a rule. The ways forward are a new name for searches, and a reload. If the old sink's progress has been deleted, the user must move the aliases. A closed old index now ends the sink with that advice, where it reconnected for ever.

**A fifth case.** An outside test of the connectors tried the new index first, without `--replace`, as the manual offers. A copied template gave it the user's alias, which then found each row twice. An alias now stays parked while it leads to another index with the same keys of the same cluster, unless their rules differ so that neither could replace the other. The story `IndexOnTrialDoublesNoRow` shows it.

**A gap in the fix.** An outside test of it gave the new table a mask for a field that the old `keep` had withheld, and searches got its last four digits. That now counts as a lifted rule too.

**What is left.** The old sink's other indexes are found by listing mappings. A user without that right can replace only the index that has the progress.

**Tests.** The stories `ReplacementIsCompleteAndAsPrivate`, `ReplacementOutlastsTheOldName` and `ClosedIndexIsReplacedOnceItIsOpen` of `TestOpenSearchAsUsersSetItUp`, and `TestARuleIsLiftedOnlyIfMoreCouldShow`.
