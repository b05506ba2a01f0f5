# A control node kept its retired data for ever

**Symptom.** A control node is promised to delete the data that it has set aside, once it has caught up. It never did, so each rejoin took more of its disk for good.

**Cause.** We had taken the deletion out after [a node deleted the only latest disk](one-old-control-disk-ended-the-cluster.md). That one had caught up with two peers that both lacked a commit.
One old disk can no longer bring that about, but two can. To have caught up thus shows nothing about the data.

**Fix.** The stores are the witnesses, as they are for any restore. The node deletes the data once, for a minute after it was found, all control nodes have served, and every range has had three replicas on stores that are up and has been resolved.
A store that knows more than control stops control when it attends, and then nothing is deleted. If instead all have gone on, they remember timestamps that the data lacks, and it could not serve again.
This is what the runbook told operators to check by hand. Data of another cluster, or of an unknown one, stays.

**Found in review.** Data was filed under the cluster that `member.json` names. Another cluster's `etcd/`, put beside the node's own `member.json`, was thus deleted.
If its log names another cluster, it is now filed as an unknown one's.

**Cost.** Whoever wants to examine damaged data has a minute to copy it, once the cluster is whole.

**Tests.** `TestAControlNodeDeletesItsRetiredDataOnlyOnceTheWholeClusterHasGoneOn` and `TestAControlNodeRetiresAsItsClustersOnlyWhatIsNotAnothers`.
With real processes, a node that had been set back alone had deleted its data after 80 s. One that had rejoined two peers which were set back by 10 s had not.
