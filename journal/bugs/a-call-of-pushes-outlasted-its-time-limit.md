# A call of pushes outlasted its time limit, again and again

**Symptom.** `verify`'s trial now and then broke `no-writer-holds`. The checkpoint stood at one value for three to six seconds, while other writers went on committing.
It did so once in CI and never in six runs on a quiet machine, where the greatest age was 1.05 to 1.37 s.

**How we found it.** A trial has one siege, so we repeated the siege fourteen times in one run, on eight crowded cores. That failed once, with the same signs. Then we logged every slow call of pushes, and caught this:

    pushes=2999 answers=0 took=1.008s
    pushes=2033 answers=0 took=1.001s
    pushes=2002 answers=0 took=0.991s
    pushes=2003 answers=0 took=0.991s
    pushes=3495 answers=0 took=1.016s

**Cause.** The writer `pile-up` abandons 4,000 locks whose primary key keeps being written, so that each push needs a read. A read opened two iterators, and took about 100 µs on those cores.
A store read for all of a call's pushes before it answered any, and the sender gives up after a second. It then sent as many again, by up to three ways at once, while the store was still reading for the first call.
A store has one call at a time to each peer, so every other transaction with a primary there waited too.

**Wrong guesses.** We first suspected the split amid the large transactions, which both failures in CI lay close to, and then the machine's stolen time. The trial does not count that as the machine's, but it was not shown to have caused anything.

**Options.**

- *A longer time limit* would end the waste, but one call would still hold the checkpoint for as long as it took.
- *A fixed number of reads in a call* needs no clock. But a number that is safe on slow cores would keep quick ones from passing 100,000 old locks in time.
- **A limit on the time.** After 100 ms of reading, the store promises nothing for the rest, which is an answer that every release understands. It reads first for the locks that hold the checkpoint lowest, so the same ones are not left out again. Pushes with one primary share their iterators.

**Measured.** The old and the new build ran side by side on the same crowded cores, with eight sieges each. The old had five calls time out, and held the checkpoint for 6.34 s, or 2.75 s without what the machine took.
The new had none, and held it for 3.73 and 1.21 s. The new build's trial also took off stolen time, so compare the first figures. The limit and the shared iterators were not timed apart.

**Tests.** `TestACallThatRunsOutOfTimeHasReadThePushesThatAreFurthestBehind`, `TestPushesThatShareACursorGetTheAnswersThatTheyWouldAlone` and `TestLocksAreEndedThoughEachCallOfPushesHasTimeForOnlyOneRead`. The simulation leaves some pushes unread.
