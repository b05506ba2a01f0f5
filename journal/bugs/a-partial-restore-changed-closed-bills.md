# A partial restore changed closed bills

**Found by** a tester of the sinks.

**Symptom.** Closed periods that were newer than a restore gave empty bills. A progress that was restored alone made the sink apply changes twice. A history from before a replay gave a wrong bill once the sink had run.

**Cause.** Newer tables have all the marks of an older progress, and the sink passed a replaced history on its typed columns alone.

**Fix.** Each connection refuses a closed period, or a change of its partition, above its checkpoint, and the functions refuse such a period. A replaced history is passed only if it has the stored sum of every closed bill.

**Cost.** Each connection reads the keys of the changes that other partitions have above its checkpoint. A replaced history is scanned once more.

**Tests.** `TestClosedAnswersStay/ProgressThatIsOlderThanThePeriodsOrTheHistoryStopsTheSink` and `/HistoryFromBeforeAReplayIsNotPassed`.
