# A restore that took only seconds admitted a transaction that was open across it

**Found by** a tester of the fixes.

**Symptom.** Back up a stopped cluster. Restart the oracle's node three times in five seconds, as a rolling restart can. Run 32 goroutines that move money, kill every node, and start the backup at once.
In three runs of five the accounts no longer added up, and in one of them four confirmed transactions were half there. With ten seconds between the kill and the start, they added up.

**Cause.** Stores refuse [a transaction from before a restore](a-transaction-committed-across-a-restore.md) by its start timestamp, which must lie below the restored oracle's first. That oracle began at the clock.
Each change of oracle put timestamps up to a second further ahead, and they take ten to give that up. Here they were 1.5 s ahead, so the restored oracle began below the last of them.

**Fix.** Nothing on the restored disks says how far ahead the lost timestamps were, so the lead now has a bound, which is one second. A new oracle that would begin further ahead claims its epoch as before,
and holds its requests until the clock has caught up. Meanwhile it keeps its mark a second ahead of its own time, and not of the mark that it inherited, so that waits do not add up.
An oracle that cannot rule out a restore begins a full second ahead. It does not wait if the lead is over three seconds, since only a wrong clock can cause that.

We chose a second because one failover never exceeds it, and a quick restart already went about that far. A larger bound would spare the second failover its wait, but each restart would then use up most of Go's time to live of 3 s.

**Cost.** A change of oracle now takes at least as long as the lead that is left of the last, which is up to 1.1 s, and nothing after ten seconds. A restart of all control nodes, or of a lone one, leaves the full lead.
The rule still needs right clocks.

**Tests.** `TestATransactionDoesNotCommitOnAReadThatAQuickRestoreHasLost`, `TestNoSeriesOfFailoversPutsTimestampsBeyondTheReachOfARestore`, `TestAnOracleThatInheritsALeadAnswersOnceTheClockHasCaughtUp` and `TestASuccessorDoesNotWaitForAClockThatIsWrong`.
The other tests of restores under a transaction no longer wait for the clock. The tester's program kept its money in three runs of three, with leads of under 0.7 s.
