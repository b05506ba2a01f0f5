# A store deleted another cluster's damaged data

**Found by** a tester of backups and restores.

**Symptom.** Data that was marked as damaged was started with another cluster's `--control`. It was retired under that cluster's id, and deleted within seconds.

**Cause.** The store took the id from control, and asked whether the data was needed before it had read whose it was.

**Fix.** The data holds an empty file whose name has its cluster's id. A store retires data under that id, or under 0 if there is none, and exits if it is another cluster's.

**Cost.** Data that this build has never opened, and cannot open, must be deleted by hand. Other data that is set aside at the first start after an upgrade is deleted as usual: we saw that with a store's old disk, a marked one, and a control node's old disk.

**Tests.** `TestAStoreLeavesAnotherClustersDamagedDataAlone`.
