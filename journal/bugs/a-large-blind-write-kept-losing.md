# A large blind write kept losing

**Found by** a tester of the clients. It is still open.

**Symptom.** Python's and Java's `write` of 10,000 keys gave up after 30 s with a conflict, while another process wrote one of those keys 20 times a second. Alone it took 0.7 s. Go's, which prewrites in parallel, got through at that rate. No data was wrong.

**Cause.** A write that is too large for one call commits in two phases, whose prewrites check for conflicts since the start, although it has read nothing. The line of losers orders only one process, and a store defends only sequenced parts against blind writers.

**Options.** A prewrite could say that it is blind, or a store could hold off blind parts for one that has lost. Both change the protocol or the stores' rules of locking, and we tried neither. The clients already try again until their deadline.

**Test.** `TestALargeWriteCommitsBesideABlindWriterOfItsKey` is expected to fail.
