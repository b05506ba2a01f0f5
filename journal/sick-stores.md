# A store that is slow or stutters, and never quite dead

*Stores no longer step aside by themselves: see [slow-stores](slow-stores.md).*

**Problem.** The checkpoint follows the worst leader. [On 64 VMs](scale.md), the worst p99 came from stores that stalled and went on.
Peers replace only a silent store. Control moved leaders only off one that had been slow for two seconds *without a break*, which a stutter never is.

We added two scenarios to see it on one machine. In `slow-store`, what a store is sent and what it answers take 300 ms. In `stuttering-store`
it is frozen for 100 to 400 ms about once a second. Figures are single runs of 10 or 15 s, on 32 cores with other work at a lower priority.

## Options

- **A quicker judge at control.** Its news comes over the slow link twice a second, and its orders go back the same way. Not built alone.
- **Followers depose a leader whose echoes are late.** It needs no help from the sick store. But its appends keep arriving and make them follow
  it again, and one bad link would depose a good leader. Not built.
- **The store steps aside by itself.** It knows first: its ticks come late, or *no* peer echoes in time. Chosen.

A store adds up the time that it loses, forgets it at 100 ms a second, and puts the sum on every frame. From 250 ms on, each further loss makes it
hand over to peers that have at most a quarter as much. In a general overload no peer has, so nothing moves. One stall of 200 ms moves nothing
either, nor does a long outage, after which an operator may well want to give it a lead.

## What it took

| `slow-store` | Lag p99, ms | Lag is back to normal after |
|---|---|---|
| Control's judge alone, in a build that was not kept | 2,633 | 7 s |
| The store hands over | 2,081, and the median 1,235 | never |
| … and sits out elections | 1,452 | never |
| … and nobody gives it a lead | **564** | 1 s |

The first try was worse than doing nothing. **We had guessed that the slow store was winning its ranges back,** and it did campaign, so it now
leaves an election to the others for 2 s. But the log of transfers showed the larger cause: [the balancer](bugs/balancer-kept-feeding-a-slow-store.md).

Under the stutter, lag had reached 500 ms every four seconds for as long as it went on. Now it ends after the fourth to seventh freeze, and
commit p99 went from 312 to 92 ms. The first freezes still cost their length, so p99 lag over 15 s fell only from 448 to 391 ms.

A transfer also no longer waits for the successor's acknowledgements, since frames arrive in order.

On 16 VMs, with all that one store sends delayed by 300 ms, p99 lag went from 4.5 s to 1.2 and 1.0 s in two alternating runs. We have not looked into
why that is twice what one machine shows.

## Two mistakes that tests caught before they landed

- **Sitting out an election nearly lost a commit.** A store with an old disk waits for a witness only while that witness keeps standing for
  election. A witness that had been cut off counted as troubled, sat out, and was passed over. A store that has just been a witness now always stands.
- **A transfer's timeout grew with the round trip,** which is measured in fences. In seed 1003 of the simulation the oracle leapt an hour, and a range
  refused writes for minutes.

## Left

A store that is merely the busiest of several near their limit can hand over all that it leads, and load the others further. We saw 1,025 handovers
in one return of a rack. They did not keep the load from being carried.
