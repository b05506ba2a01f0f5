# `--resend` could not mend a pruned row

**Symptom.** After the history had been pruned as the guide said, a row that `--resend` put back never balanced, and the error advised `--resend` again.

**Cause.** A snapshot does not say when a row was written, so that comes from the key's last change, which the guide's query had deleted.

**Fix.** The guide's query keeps each live key's last change. Leaving timestamps out of the balance would have cured it too, but past states depend on them.

**Cost.** A pruned history keeps up to one change for each row of its table.

**Test.** `TestWrongBills/ResendMendsARowAfterPruning`.

**Still open.** A row whose last change is gone, as after the earlier query, comes back with another timestamp. No period then closes until the row is restored from a backup, and states are errors. `TestResendMendsARowWhoseLastChangeIsGone` shows it.
