# After a stall, the writers of a hot key stayed in two phases

**What happened.** One Go client began 2,000 blind writes a second, each with the same key and one random key, and a deadline of 10 s. The oracle was frozen for 3 s.
For the remaining 20 s or more, about a tenth of the load or less committed. With no shared key, the same load recovered in 4 s.

**The cause.** The backlog exceeded the 256 parts that may share a key, so the store dropped the rest. After five drops a client commits in two phases.
Such a commit needs the key to itself, so more blind parts were dropped, and those went to two phases as well.

**The fix.** A store says when other writers of a key caused a drop. The clients for Go, Python and Java do not count that drop. A slow range still leads to two phases.

**What is left.** All nodes and the client shared five cores with other work. Before the fix, one run of eight recovered, and after it four of seven.
In the other three, compilers or other tests took most of those cores, and one of them could not bear the load even before the stall.
We have not found out whether those had a cause besides the lack of CPU. The clients for Python and Java were not measured.

Four later runs had 3,000 writes a second, three stores and one control node on six shared cores. All carried the load again, 4, 5, 7 and 10 s after the stall.
In the slowest, nothing committed for three seconds, while thousands of parts a second gave way to other writers of the key. It recovered as the backlog's deadlines passed.
No commit used two phases in those seconds, so a second cause is left. We suspect that the key's 256 places were held by parts whose other parts were late, for which the oracle may wait up to 5 s. That is not shown, and has no test.

**Tests.** `TestDropsLeadToTwoPhasesUnlessOtherWritersAreTheirCause`, `TestABlindPartThatGivesWayIsBarred`, and Python's `test_drops_for_other_writers_do_not_lead_to_two_phases`.
