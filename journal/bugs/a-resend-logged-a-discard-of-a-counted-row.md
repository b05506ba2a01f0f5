# A resend logged a discard of a row that had counted

**Found by** a tester of the clients and connectors.

**Symptom.** A resend met a row that a new constraint refused, and the user corrected the key and gave `--discard`, as the error says. A backup that lacked the table was restored, and the discard was repeated from the log.
That gave up the key's row in the table's first snapshot, which had counted, and a closed bill changed.

**Cause.** A row that is sent again carries the timestamp of its table's first snapshot. Leaving it out gives up no version, but it was logged and recorded as a discard at that timestamp.

**Fix.** It is no longer taken for a discard. It has a line of its own in the log, without a timestamp, and `ts` 0 in the table of discards. The cluster is not told of it, so it makes no backup refused.

**Cost.** None. The log of an earlier release may still have such a line, and the guide says to leave it out.

**Tests.** `TestRowThatIsLeftOutOfAResendIsNoDiscardToRepeat`.
