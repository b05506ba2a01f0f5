# `3 up` hid a broken link or a wrong address

**Found by** testers of wrong flags and of the operator's tools.

**Symptom.** `status` said `3 up`, and the loss of one control node then stopped all writes. The other two could not reach each other, or one had a mistyped `--advertise`. Stores that were given one address in `--control` were not named either.

**Cause.** `status` showed only what the answering node heard on its peer port. An oracle kept its epoch although nobody confirmed its rounds.

**Fix.** In a roll call each node reads through etcd's quorum, dials the others on both ports, checks which member answers, and lists the stores that it hears. A node that could not go on with each other one is down, with the reason. A peer that has never answered is listed too.
An oracle resigns after three seconds without a confirmed round. Each claim puts timestamps up to a second ahead, so a node does that at most once a minute.

**Cost.** A status makes about fifteen calls among the control nodes. A node may show as down for a moment while a store starts or stops.

**Tests.** `TestStatusNamesAControlNodeWithAWrongAddress`, `TestTheRollNamesANodeThatCouldNotGoOnWithEachOther`, `TestAnOracleThatHearsOnlyItselfAnswersNothingAndResigns` and `TestStatusAllowsNoStepWhileOneMoreFailureWouldStopTheCluster`.
`TestAnOracleWhoseDiskHangsIsReplacedAndReturnsWhenItsDiskDoes` took a node that is down to have logged that it is stuck. It is now down ten seconds sooner, so the test waits for both.
