# A new sink warned that its name might be misspelt

**Found by.** A tester of the fixes.

**Symptom.** Every new sink logged that its consumer was new, and advised `rangefeed consumer delete`.

**Cause.** Since [names have owners](readers-shared-a-name-and-missed-changes.md), a sink reads before it first acknowledges, and the Go client warns of any name without an acknowledgement.

**Fix.** It does not warn a sink, which takes its position from its destination.

**Cost.** None.

**Tests.** `TestOnlyAReaderIsWarnedThatItsNameIsNew`.
