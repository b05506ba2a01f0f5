# A Python feed that had failed passed for complete

**Found by** an outside tester of the feed, and again by a tester of the record, both by reading.

**Symptom.** A program that caught `Unavailable` and looped over the same feed again saw it end at once, as if it had reached `until`. So did one that had left `transactions()` early.

**Cause.** One flag stood for the feed's end, for `close()` and for a failure. Go and Java already fail again after an error.

**Fix.** A feed that closes itself before its end records that, and every later loop raises `RuntimeError`. We did not raise the first error again, since a loop that retries it would never end.

**Cost.** Such programs now fail.

**Test.** `test_a_feed_that_was_cut_short_never_passes_for_complete`, for both Python clients. `TestPythonPackageIsTypedAndPassesItsOwnTests` runs it.
