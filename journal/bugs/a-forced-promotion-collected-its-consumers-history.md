# A forced promotion collected its consumers' history

**Found by** a tester of the operator's tools.

**Symptom.** The primary was lost, and the promotion came over `--gc-ttl` later. Seconds after it, a named consumer that had been up to date got `resume_too_old`. Its last backup was older than `--max-hold`, or it had begun after that backup.

**Cause.** Ages counted from the cluster's first start. That is just before a restore, but long before a promotion. So a hold from the last backup had lapsed as it was inherited, and the time without a primary counted against the retention.
A restore that took longer than `--gc-ttl` had the second fault too.

**Fix.** History and holds age from the end of a restore or a forced promotion, which control had on record already. A switchover has the true acknowledgements, and is unchanged.
To record the time without a primary as a leap would not have saved a hold from an old backup.

**Cost.** Nothing is collected for `--gc-ttl` after a forced promotion, and a consumer that never returns holds history for `--max-hold` from then. `gc --force` and `consumer delete` end that.

**Test.** `TestHistoryAndHoldsAgeFromAForcedPromotion`.
