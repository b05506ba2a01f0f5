# An idle store never noticed that its disk hung

**Found by** a tester of the operator's tools.

**Symptom.** A store's disk hung while nothing was written to its ranges. The runbook's check still passed 30 s later, and the step that it allowed stopped the range.

**Cause.** The [watchdog](../stuck-nodes.md) saw only the engine's calls on files, and an idle store makes none. The one file that it does write, its memory of the cluster, was not watched.

**Fix.** That write is watched too. It comes every two seconds, so the store plays dead within about twelve. Until then it is like a disk that fails just after the check.

**Cost.** None.

**Tests.** `TestAnIdleStoreWhoseDiskHangsIsNotReady`.
