# Parting: a store restarts while a peer is away

## The problem

A restarted replica [waits for both other voters](bugs/an-old-disk-voted.md), because its disk may be an old copy. Among 400 stores one is nearly always down.
If a peer of that store then crashed, their ranges stopped, and with them every feed, until a person ran `store lost`.

## The rule

Control stands in for the absent voter. A store stops listening to that peer, syncs, and has control record its count of synced writes. Control admits no disk with a lower count.
So whatever disk starts next has all that the store ever did with the peer, and the third voter knows the rest. A store that is stopping parts from every peer.

| Rule | Without it | Planted as |
|---|---|---|
| The count is synced, and is recorded with the parting | A disk from before the parting is excused | `parting-uncounted`, `parting-unsynced` |
| No process of the store listens to the peer while control holds the parting | They commit together, and an old disk forgets it | `parting-listens`, `parting-not-inherited`, `parting-outlives-absence` |
| Only a replica that is marked on disk as caught up is excused | The process that parted may itself have had an old disk | `parting-unmarked` |
| Every other voter must have answered, so at most one is excused | The range may have moved. With five voters, a commit is lost | `parting-excuses-two` |
| A parting names one absence, and a parting from all serves only the next start | A late copy of a request revives it | `parting-late-copy`, `parting-stop-kept` |
| A store parts only once its start is on record | An old copy that is started by mistake shuts out the latest disk | `parting-off-record` |
| A cold start of control voids all partings | Control's old disks revive one | `parting-survives-cold-start` |
| The returning peer's frames carry the end of its absence | A store that is cut off from control cannot take it back | `parting-no-receipt` |
| Stores part only from one that control calls away, while at most a third are down, and take it back only over a link that works both ways | A one-way cut causes a write to control every second | `parting-flaps`, `parting-in-mass-outage` |
| A split that is applied again passes its mark on | A crash amid a split leaves the new range waiting | `parting-split-waits` |

## What we tried first

The prototype gave each store one numbered list of parted peers, which a join used up and from which the store struck a peer off. That left a gap of two seconds after each start, in which a second crash waited again.
It also needed a receipt for each pair of stores. Now control numbers each store's *absences* instead. A parting lasts for one absence, through any number of restarts, since each new process is handed it and does not listen either.
One write ends all partings from a peer, and the receipt is one number in the header of its frames.

We considered the store's existing mark that *all* replicas have caught up, in place of a mark for each. It says nothing of a replica that arrives later by snapshot, and one stale replica would deny the excuse to all.

## A wrong guess

A leader applies an entry that both followers have synced before it has synced that itself. If one follower has parted from the other, and the leader loses power while that follower's disk is set back, only the parted peer has the commit.
We took that for a hole, and added a rule and a field of the answers to close it. The bug that we planted in that rule survived every test. The leader has restarted too, so it waits for that peer itself, unless it had parted from it and so has the entry.
We took the rule out, and kept the test, `TestAPeerIsNotExcusedWhileTheLeaderMayHaveLostACommitOfTheirs`.

## What is left

Two stores that fail within about two seconds cannot have parted, and nothing is excused after a power cut of control. Both still wait for the absent store, or for `store lost`.
A store that hears a returning peer needs control to end the absence, by its own call or the peer's. If both are cut off from control they stay apart, but then neither has the timestamps to resolve a range.

## Minutes a year

[`year.go`](parting/year.go) draws 1,000 years of faults on the planner's copysets for 400 stores: `go run journal/parting/year.go journal/parting/plan.json`. The rates are assumptions.
Each store has 4 crashes, 2 reboots and 0.08 deaths a year, and each rack 0.2 outages. Racks are patched monthly, and a person needs half an hour to act. Outages of control and of the whole site are left out.
Parting takes 4 s, and each stop lasts 1.5 s beyond the restart. Repair waits five minutes, or ten with a permit.

| | Minutes a year without a checkpoint | Calls for a person | Minutes at three times the faults |
|---|---|---|---|
| Before, with patching that never waits | 158 | 4.4 | 339 |
| Permits alone | 41 | 0.43 | 209 |
| Parting alone | 50 | 0.05 | 118 |
| Both, but no parting at a planned stop | 17 | 0.13 | 75 |
| **Both, as built** | **10.0** | 0.03 | 55 |
| The same, with repair after 20 s | 9.7 | 0.03 | 52 |
| Permits and plain Raft, which is unsafe | 8.1 | 0.01 | 37 |

Most of what is left is time in which two stores of a range are down together. Only more replicas would remove that.
