# A restored reload took a value that was sent again for a discarded one

**Found by** an outside test of the ledger.

**How it showed.** A version was discarded, and the key later got the same bytes, which fitted by then and were billed. A new `where` took the row out. After a restore, the reload passed over that row,
so its credit moved to the period of the key's next change. If the key never changed again, the reload never ended.

**Cause.** A discard has the time by which its key was corrected, and a repeated discard gets the restored sink's start for that. Until then, any value with the discarded one's hash was taken for it. A resend did the same.

**Fix.** `standingDiscards` asks the history whether the key has had a later change, for the reload, the resend and the tally alike. We did not store the next version's timestamp with the discard, as was suggested:
the discards that earlier releases stored would lack it, and the check after a loss of ranges needs the time that is there. The history is searched only if a slice has a key with such a discard.

**Test.** `TestARestoredReloadTakesNoLaterVersionForTheDiscardedOneWithItsBytes`.
