# Where the time goes on 400 stores

**The questions, which only many machines can answer.** On 32 cores, 400 stores use the whole machine before they commit anything.

1. At 250,000 commits a second, how much of the lag is the usual store's, and how much is the last few stores'? Why are those last?
2. How long do nodes on shared machines really stall? The design of the log of decisions rests on a length that was fitted, and never measured.
3. What grows while a lost rack takes the cluster from 250,000 commits a second to 56,000? No run on one machine has shown that fall reliably.
