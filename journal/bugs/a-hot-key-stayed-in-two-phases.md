# After a stall, the writers of a hot key stayed in two phases

**What happened.** One Go client began 2,000 blind writes a second, each with the same key and one random key, and a deadline of 10 s. The oracle was frozen for 3 s.
For the remaining 20 s or more, about a tenth of the load or less committed. With no shared key, the same load recovered in 4 s.

**The cause.** The backlog exceeded the 256 parts that may share a key, so the store dropped the rest. After five drops a client commits in two phases.
Such a commit needs the key to itself, so more blind parts were dropped, and those went to two phases as well.

**The fix.** A store says when other writers of a key caused a drop. The clients for Go, Python and Java do not count that drop. A slow range still leads to two phases.

**What is left.** All nodes and the client shared five cores with other work. Before the fix, one run of eight recovered, and after it four of seven.
In the other three, compilers or other tests took most of those cores, and one of them could not bear the load even before the stall.
We have not found out whether those had a cause besides the lack of CPU. The clients for Python and Java were not measured.

**Tests.** `TestDropsLeadToTwoPhasesUnlessOtherWritersAreTheirCause`, `TestABlindPartThatGivesWayIsBarred`, and Python's `test_drops_for_other_writers_do_not_lead_to_two_phases`.
