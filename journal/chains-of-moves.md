# Random chains of moves

[The rule for old disks](bugs/an-old-disk-voted.md) was mended five times where it meets moves, and several of those fixes had a bug of their own. The simulation saw few of them. It has one bad disk at a time, and its control hears most counts.

`TestRandomChainsOfMovesLoseNothingAndEndWithLeaders`, in `internal/store/replica`, aims at that corner alone. On four to six stores, a random control moves, splits and merges up to three ranges, calls moves off and tries to undo them.
Between any two turns, links are cut or delayed, disks stall and the power fails. Disks are then set back to any copy that control would admit, or are given up, so long as each half of each range's voters keeps two good ones.
Every store that a range has left may be bad as well. In three seeds of four, peers forget their counts whenever a disk is set back.

It fails if a term has two leaders, an index has two committed entries, an acknowledged commit is missing, or a good disk is retired. Once all stores that can have returned, every range must commit within 20 s, and every voter catch up.
One stall is excused: if a store is lost for good, and two of a range's disks went bad while a replaced voter had yet to be removed, counting that voter's. The survivors may then never have heard that the move ended.

`make test` runs 100 seeds, and three that need rare rules. A seed takes about 60 ms. For more, add `-chain-seeds 100000 -chain-seed 1000`. With `-chain-seeds 1 -v` it tells one seed's story.

| Rule taken out | Failures in the first 2,000 seeds |
|---|---|
| A replaced replica hears all the new voters | 5, with two entries at one index |
| The log of a move's learner is not waited for | 2 stalls |
| A move that a later term has passed over is ignored | 2 stalls |
| Lost voters excuse no majority | None |
| A replaced voter is never promoted | None |

The last two rest on their directed tests, and so does [telling a learner of its move](bugs/a-move-and-a-power-cut-left-no-leader.md). The chains found [one new bug](bugs/an-old-disk-took-a-notice-on-trust.md).
