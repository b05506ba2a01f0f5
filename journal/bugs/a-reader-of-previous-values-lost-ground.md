# A reader of previous values lost ground

This bug is open.

**Found by** a tester of the record, as a lead.

**Symptom.** With a cluster on three cores and 14 MB/s of writes, a reader with `before=true` kept falling behind while plain readers kept up. That was so in both runs after a pause, and in one of two without.
It kept up on six cores, and with smaller transactions. With small capture budgets, one was 62 s behind a minute after the last fault. No answer was wrong.

**Cause.** It is not proved. `sendWithPrevious` has one look-up under way at a time, so a feed that has left the node's log goes at the pace of the stores' answers.

**Fix.** None has been tried. Look-ups that overlap would put more load on stores that are saturated already.

**Cost.** None.

**Test.** `TestAReaderOfPreviousValuesKeepsUpWhileTheStoresAnswerSlowly` is marked. Its stores take two commits' time for each look-up, and the reader gets half of the changes.
That shows the limit, and not that it was what the tester met. Real cores cannot be saturated just so far in a test.

**Since then.** Up to four feeds that are far behind ask for their next batch's values while they send the last. The test's reader now gets 7 to 10 of its 16 changes in 240 runs, and needs 12, so this stays open.
