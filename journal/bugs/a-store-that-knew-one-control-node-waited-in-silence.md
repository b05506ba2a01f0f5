# A store that knew one control node waited in silence

**Found by** a tester of the operator's tools.

**Symptom.** Start three control nodes, and three stores whose `--control` names only one that is not the oracle. The cluster never gets a range, and no store logs a warning.

**Cause.** A store reports only to the nodes that it is given, and the oracle chooses the first range from the stores that it hears. Nothing compared the list with control's size.

**Fix.** Control refuses a new store whose list is too short, and that store exits with the reason. A store that has data, and a capture node, are let in, since they may be needed.
They log an error, and `status` names the control nodes that do not hear them. We chose not to learn the other addresses, because a node that is reached under two names would get two streams from one store.

**Cost.** A cluster that ran with such lists must complete them before it can add a store.

**Tests.** `TestANewStoreThatIsGivenOneOfThreeControlNodesIsRefused` in `internal/lab/conformance`.
