# Going on with the log across a change of oracle

## The problem

Every change of oracle left a gap in [the log of decisions](the-log-of-decisions.md). After a gap, [the join](the-join.md) is blind until the whole frontier is a second past it.
On 400 stores the frontier is seconds behind, and most of all just after a rack or a zone is lost. So the join gave nothing in the very fault that takes the oracle along.

Capture lacked two things. It may have missed the old oracle's last batches, with their stamps and guards. And the old oracle may have [named a gap](guards.md) that is on no disk, under which stores took two-phase locks with no guard.

## Options

| Option | Why not |
|---|---|
| A gap guards for less than a second | The wait is for the slowest store, and not for the second. And a guard that capture has missed still lives for a second |
| Go blind only for the keys of slow stores | The stamps in the gap are unknown, and so are their keys |
| An oracle promises to go on logging for five seconds after each batch | That covers an idle oracle, but not a demotion that is undone or a log that is too large. The successor would infer from what is missing |
| Record in etcd whether the oracle is logging | A write of etcd for each idle spell, and capture would still lack the last batches |
| **Log the start of each gap, and let the successor vouch for the rest** | Chosen |

## The rules

1. An oracle that stops making complete batches appends one that is not complete. It names the gap, and begins another stretch, only once that batch is durable. Stamps that are not logged wait for it like all others.
   So if a segment ends in a complete batch, its oracle has named no gap since, and has let nobody hear of a stamp that is not in it.
2. A new oracle whose copy ends in a complete batch begins complete at its floor, and names no gap. That copy may be behind, so this is a guess. If it is wrong, capture is blind as before.
3. Capture asks for a *bridge* when a batch does not follow its last. The new oracle answers once it has ended the old segment, with the batches that capture has missed, and with empty ones for the time between and up to its floor.
4. A bridge spans only the epoch just before, since one in between may have named a gap and logged nothing. It never spans a timeline, or a log whose end is uncertain.

The cost is one more small sync whenever the log goes idle, and about one sync during which a two-phase prewrite can get neither a guard nor a gap.
Capture pulls the bridge, because only it knows what it has missed. Pushing the last second would have been 48 MB from an oracle that has just taken over.

## How it was checked

The model of guards has both stops and the bridge. Without rule 1 or rule 4 it finds a checkpoint that passes a two-phase commit (`GapAwaitsItsRecord`, `BridgeSpansOneChange`).
The simulation runs the real sequencer, bridge and join, and its successors often guess wrong on purpose. 600 seeds pass.
At first it caught none of the three [planted bugs](planted-bugs.md#the-log-of-decisions) of the bridge, since a wrong bridge seldom meets a join that is ahead. It now audits each bridge against the log and the gaps, and `TestSeedsWithInquests` stops the log just before a change of oracle. That catches all three.

The new seeds found a flaw in the simulation itself. When the horizon overtook a capture node's frontier, it refused a consumer that the join had already taken past the horizon. A real node serves that consumer from the stores.
