# A sink dropped an order, and exited with 0

**Found by** a tester of the sinks.

**Symptom.** A sink exited with 0 though it was past its `--until`, had not had the `--snapshot` that was asked for, or had sent only the rest of a table for `--resend`.

**Cause.** The first was only a warning. The progress did not record whether there had been a snapshot. Any pending load passed for the resend, however far it had got.

**Fix.** The first two are refused before the progress is claimed. Only a load that has not begun meets an order to send a table again.

**Cost.** A job that is repeated with an earlier `--until` now fails. A `--resend` that is interrupted and given again sends the rest and then the whole. Format 2 has no record of its snapshot, so such a destination gets a warning.

**Tests.** `TestUntilThatHasBeenPassedIsRefused`, `TestSnapshotThatADestinationHasNotHadIsRefusedUntilItIsSent` and `TestResendAmidALoadSendsEveryRow`.
