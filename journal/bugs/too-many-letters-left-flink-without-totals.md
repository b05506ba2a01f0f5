# Too many dead letters left Flink without totals

**Symptom.** If the sink had more letters than it could list, and connected again before their corrections, the guide's job gave only nulls until a `--resend`.

**Cause.** The [sum of the rows' hashes](a-flink-job-that-lagged-showed-a-short-total.md) left out refused rows. After a reconnect the sink no longer knew which those were, and took their hashes off at the correction.

**Fix.** The sum covers the store's rows, refused or not, so the sink need not know. The job gives no totals while there are letters in any case.

**Cost.** A sum that an earlier version stored while it had letters is wrong from then on. The totals are then null until a `--resend`.

**Test.** `TestTheGuidesFlinkJobHasItsTotalAfterTooManyLetters`, in a real Flink.
