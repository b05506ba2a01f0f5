# A rebuild trusted a file that was later than its data

**Found by** a tester of recoveries.

**Symptom.** Control was rebuilt from old disks, of which one still had its latest file `cluster`. A consumer that had the lost commits was let through.

**Cause.** The rebuild took that file's word for what was settled, and then checked the file against the result.

**Fix.** The file has the store's id and its count of synced writes, and the rebuild refuses data with fewer. An earlier release ignores both fields.
To ignore the file would have refused sound positions, since an idle store writes nothing into its data. For the same reason a file of an earlier release, which has no count, is still believed.

**Test.** `TestARebuildRefusesAFileThatIsLaterThanItsStoresData`.

**Still open.** `TestARebuildDoesNotBelieveALaterFileOfAnEarlierRelease` shows that such a file still lets the consumer through.
