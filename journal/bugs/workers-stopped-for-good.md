# Workers stopped for good, though their groups were sound

**Found by** outside tests of the groups and of other systems' bug reports.

| Symptom | Cause | Fix |
|---|---|---|
| A worker that came back ended with `resume_too_old` | It passed on the refusal of its former epoch's feed | A refusal waits for the lease as an event does, and a new epoch drops it |
| A Go worker with short deadlines never read | Each deadline cancelled the opening of its feed | A goroutine opens it |
| A Go worker kept losing its slots to a node that was cut off from control | That node answers after four seconds, when the group has dropped the worker | A report goes to the next node after half a lease |
| A Python worker read nothing while look-ups took seconds | Each report looked the name up, within its lease | Reports keep the addresses until one fails |
| Three Python workers handled one change of eight seconds for ever | The handler held the interpreter's lock, so each owner in turn fell silent and was dropped | From the second worker that comes back while the group's checkpoint stands still, each return makes the group wait four times as long, until it moves again. A lease that the program chooses would not have been a safe default. Counting drops in place of returns would have slowed the takeover from workers that crash. Workers that were away together count once: at first one outage of five made the group wait for minutes |
| Go workers that took 200 ms for each change repeated one transaction for ever | A batch had 1,800 changes, which took longer than the five minutes after which a worker counts as hung | A batch is cut to what the program handles in five seconds, beginning with one change |
| A forked Python worker hung | Its reporting thread was in the parent | It raises an error |

Nothing had been logged in any of these. Python's and Java's workers now warn when they lose their slots unasked, and all workers warn of a new name.

**Tests.** `TestEveryClientsWorkerRejoinsAfterItsGroupHasReadOnBeyondTheHorizon`, whose Go worker also polls, `TestAWorkersBatchesFitThePaceOfItsProgram`, `TestAGroupGetsPastAChangeThatSilencesEachOwner`, and `python/tests/test_worker.py`.
