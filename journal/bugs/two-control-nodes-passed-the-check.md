# Two control nodes passed the check

**Found by** a tester of the operator's tools.

**Symptom.** A cluster was founded with two addresses in `--peers`. The runbook's check passed, one disk was replaced, and control never had a quorum again.

**Cause.** The guide says to run one node or three, and nothing enforced that.

**Fix.** An empty directory with two peers is refused. A cluster that already has two starts with a warning, and the runbook excepts it.

**Cost.** Such a cluster cannot be given a third node, as before.

**Tests.** `TestNoClusterIsFoundedWithTwoControlNodes` in `internal/control`.
