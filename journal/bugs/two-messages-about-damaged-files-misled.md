# Two messages about damaged files misled

**Found by** a tester of the fixes.

**Symptom.** A store whose table was missing or had a broken inode advised moving its data elsewhere if all other stores were up. It then kept that data, because a range needed it.
And a store whose file `cluster`, or whose data's label, had a broken inode exited at every start with only "bad message".

**Cause.** The advice for a directory that cannot be opened was also given for one that had just been marked, and that opens at the next try. Only the engine knew what a broken inode is.

**Fix.** A marked directory gets no such advice. Any node that ends on a broken inode asks for `fsck`, since that file can be neither deleted nor replaced.

**Cost.** None.

**Tests.** `TestANodeThatABrokenInodeEndsSaysWhatToDo` and `TestAStoreWithADamagedTableSetsItsDataAsideAndRejoins`.
