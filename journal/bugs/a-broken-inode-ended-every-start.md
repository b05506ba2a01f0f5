# A broken inode ended every start of a store

**Found by** a tester of the fixes.

**Symptom.** A store whose `MANIFEST` had a broken inode exited at every start. It neither set its data aside nor said what to do.

**Cause.** Only bytes that were read and are wrong counted as damage, since a read that fails may work again. But here it is the file system that has read its own records and found them wrong.

**Fix.** `EUCLEAN` and `EBADMSG` count as damage to that file: a table marks the directory, and the manifest or the log has the data set aside. After any other failure to open, the message gives the way forward.

**Cost.** A store is replaced although `fsck` might have mended its file. The data stays in `retired/` until every range is whole.

**Tests.** `TestAFileWithABrokenInodeIsDamaged`.
