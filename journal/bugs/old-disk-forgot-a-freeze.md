# A disk that was set back forgot a freeze, and its store could not start again

**Symptom.** A panic, "a merge was committed before this store had frozen", which every restart would have repeated. Seed 3002520 of
`fb41efd`, in which every store restarts and one comes back with its disk a moment old.

**Cause.** A merge commits on every store's word that it has the freeze on disk. The leader knew each store's count of synced writes, but
only in memory, so after its restart it could not tell that one had gone back on its word.
[Saying where logs end](old-disk-lost-a-sync-that-nobody-saw.md) is no help here: the right range's log ends with the merge.

**Fix.** The leader gives its own word last, and saves its peers' counts in that sync. It then refuses the old disk, which rejoins as a
new store. A merge stays frozen for one more sync. Within 30 seeds the simulation set back the leader's own disk instead, so followers
now save their counts too, with every entry that they take during a merge.

**Test.** `TestADiskThatLostTheFreezeOfAMergeIsCaughtThoughEveryRecoveryPeerHasRestarted`.
