# `helm upgrade` stopped control's quorum and a shard's last node

**Found by** a tester who ran the chart under Kubernetes' real controllers.

**Symptom.** With one control node and one capture node down, an upgrade left one of three control nodes ready, and neither capture node.

**Cause.** The StatefulSets start their pods in parallel, since no node is ready alone. A rolling update of such a set deletes the highest pod without looking at the others, and disruption budgets govern only evictions.

**Fix.** No node is restarted by Kubernetes. The manual's script takes a permit for each, as it already did for the stores.

**Test.** `TestTheChartsPodsFormAClusterAndFillASink` upgrades the release, checks that no node's pod has ended, and follows that script.
