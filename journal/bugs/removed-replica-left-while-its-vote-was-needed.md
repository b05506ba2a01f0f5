# A removed replica could go while its vote was still needed

**Symptom.** None seen. It was found by reading, and a directed test then left a range without a leader for good,
although two of its three disks had survived.

**Cause.** A leader reported a removal to control as soon as it had applied it. If it was lost before the other two
voters heard of the commit, they still counted four voters and needed three votes. Meanwhile the removed replica,
cut off from them, asked control, learnt that it was not wanted, and destroyed itself.

**Fix.** A removal already took a second entry, to carry the commit to a quorum before the leader dismissed the
replica. Control is now shown the old members until then too. The same goes for a new leader that has inherited the
removal.

**Test.** `TestControlHearsOfARemovalOnlyOnceTheRangeCanElectWithoutTheReplica` in `internal/store/replica`.

*That entry has since given way to [demotion by joint consensus](a-move-made-one-rack-indispensable.md).*
