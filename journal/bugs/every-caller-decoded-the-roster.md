# Every caller decoded the roster

`TestStoresCanJoinAndRestartAfterManyDisksHaveBeenReplaced` began to fail on crowded cores. On free cores it took only 6% more CPU than at `ee6a5eae`, so we first took it for no regression,
and made plans cheaper, since they were 40% of both profiles. The next crowded run failed all the same, with 784 of 1,000 joins timed out.

The profile of that failing run had the cause: 45% of it was `Record.refresh`. Since the cluster version, every request reads the roster as it begins. After each write, all callers read and decoded the record side by side,
one of them won the swap, and the others threw their work away. The slower the node was, the more callers overlapped.

Now one caller refreshes a record, and the others wait for its result. In one run side by side on the same crowded cores, the test took 21 s of CPU with both changes, against 28 s at `ee6a5eae`.
