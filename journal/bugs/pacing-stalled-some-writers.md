# Pacing stalled some writers

**A tester of the fix** for [bursts](only-some-writers-recovered-from-a-burst.md) found two cases, and we found the third.

- In Python and Java, 200 to 400 threads bid for one key with 0.3 to 1 s of work each. The losers went on at four a second, although their next tries could conflict with nobody. Up to 112 gave up after 30 s, where `d2c6d7c4` commits all within 9 s.
- In Go, twenty `Write`s that waited for a dead range held all places of a busy process's gate. `Begin` now passes that gate too, so sound ranges got 14 to 19 commits where `d2c6d7c4` made 198 to 287.
- Hundreds of Python or Java threads that repeat their own `begin` and `commit` of one key were in no line, so their tries grew with their number.

## The causes

Each rule guessed. The line took it that a loser still wants the key, and the gate that a call which is under way uses the cores.
The gate's way out, one call in ten ticks, counted ticks that take 100 ms each in a busy process.

Python and Java hold a place only while they take a timestamp, so a dead range cannot fill their gates. HTTP's transactions use Go's.

## The fix

**The line has one rule in all three writers.** It gives one turn at a time while its tries still write the key. Once a try has ended without writing it, each turn is handed on to two, until one writes it again.
Nobody gives up in line without another try. Go makes that when twice its last try's time is left, and the others when their time is over.

**A program's own loop** joins the line at its thread's next `begin`. That transaction may be about something else, so it waits for at most three times as long as the thread has been losing on that key, and never fails for it.

**Go's gate** lets one more call in for each request that finds no leader and each look-up that is repeated, up to a hundred a second. A call's next try goes to the front of its line. A call needs no place once every place could have been used four times since it began.

| | Before | After | `d2c6d7c4` |
|---|---|---|---|
| 400 bids of a second each, in Python and in Java | Up to 112 gave up | 3.3 and 4.1 s | 2.9 and 4.3 s |
| Commits in 10 s beside a dead range, on a busy core | 14 to 19 | 176 | 228 |

A program's own loops take two or three tries each, with 100 threads in Python and 200 in Java.

## The cost

A thread whose commit has just lost can wait at its next `begin`, even for other work. A loser whose time runs out costs one more try.
In a busy Go process, calls that wait in the program's own code still hold their places until they have been overtaken.

## What we rejected

- To open the whole line when one try does not want the key would start a round of conflicts each time, if only some want it.
- To hold a conflict until its turn would waste that turn while the caller's loop sleeps.
- To give a transaction a later start when it first reads the key would break its snapshot.
- We first let a hundred calls a second in by the clock alone. A tester showed that a process which needs 20 ms of CPU for each then collapses after a burst again.
- Places that lapse after a second are all taken again by writes with a deadline of a second.

The tests are `TestLosersWaitOnlyWhileTheyStillWantTheKey` and `TestCallsThatWaitDoNotStopTheOthersOfABusyProcess` in `client/kv`, those of `integration/writers/bursts_test.go`, and Python's `test_losers.py`.
The second is marked as expected to fail where calls wait in their own code under a slow scheduler. In one run, the other calls then made 6% of their usual progress.
