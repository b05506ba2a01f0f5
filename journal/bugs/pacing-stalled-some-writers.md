# Pacing stalled some writers

Both cases are still open, and have no test. **A tester of the fix** for [bursts](only-some-writers-recovered-from-a-burst.md) found them.

- In Python and Java, 200 to 400 threads bid for one key with 0.3 to 1 s of work each. The losers went on at four a second, although their next tries could conflict with nobody. Up to 112 gave up after 30 s, where `d2c6d7c4` commits all within 9 s.
- In Go, twenty `Write`s that waited for a dead range held all places of a busy process's gate. `Begin` now passes that gate too, so sound ranges got 14 to 19 commits where `d2c6d7c4` made 198 to 287.

We have kept that fix, since these stalls end with their causes, and the collapse did not.
