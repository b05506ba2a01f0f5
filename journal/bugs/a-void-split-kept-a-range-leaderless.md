# A split that was never committed kept a range without a leader for ever

**Symptom.** A leader was cut off just as it proposed a split. Its successor split too, and the left half moved off that store. After a power cut that cost a third store its disk, the right half had two whole
disks and never elected a leader.

**Cause.** The first store kept its dismissed replica, in case the split in its log had been committed, until control could name the range that now had those keys. Meanwhile it refused that range's snapshot. But a control
node that has restarted hears of a range only once its leader has committed an entry, for which that leader needed this very store.

**Fix.** A snapshot's descriptor is a range that once existed, which is all that control's answer would say. The store now reviews the reprieve with it.

**Cost.** None.

**Tests.** `void_split_test.go`, in `store` and in `store/replica`. The second now tells the stores that the third disk is lost, as control does when an empty store starts in its place.
