# A moved standby declared a loss

**Found by** a tester of the restores. It is still open.

**Symptom.** After all of a standby's directories had moved, a lossless switchover refused a consumer with `data_lost`.

**Cause.** `declareLossOfCopies` treats a standby like a cluster that has commits of its own. To exempt every standby would hide a real loss, since its directories may be a backup from before its promotion.

**Test.** It has none.
