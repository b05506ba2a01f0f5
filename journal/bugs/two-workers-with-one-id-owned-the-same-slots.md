# Two workers with one id owned the same slots

**Symptom.** Two programs joined a group over HTTP, both with `worker=eta`. Each got all 64 slots under one epoch, so no destination could fence either, and each one's `done` moved the other's slots.

**Cause.** Control knew a worker by its id alone. A second worker's first report is the same, byte for byte, as the repeat of a first report whose answer was lost.

**Fix.** An epoch is told to one worker only. The capture node draws a *ticket* for each report over HTTP, which its hedged copies share. A report is a worker's if it has the id, and also the ticket with which the worker joined, or its present or last epoch. Any other report starts a new worker.
The Go client draws its id itself and has no ticket, so nothing changes for it.

| Option | Why not |
|---|---|
| Refuse a first report whose id is in use | A worker whose first answer was lost would be refused too. Its retries back off, and a silent group's time hardly passes, so that could last for half a minute |
| The answer gives the worker its id | It is the same fix, but every client must echo one more field |
| Give slots only in answer to a second report | Two workers would take the first epoch from each other for ever |

**Cost.** A first report that is repeated, or a report that arrives two epochs late, leaves a worker that nobody is. Its slots are idle until it is dropped, four seconds later.

**Tests.** In the model, half of the workers now share one id, and the old rule is a planted bug. `TestWorkersOverHTTPHandSlotsOverAtACheckpointAndCannotMoveEachOthers` has a twin.
