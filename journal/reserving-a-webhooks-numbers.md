# Reserving a webhook's numbers

**Problem.** An outbox can be copied, and both copies may reach one endpoint. Control knew only the outbox's length and its latest owner. Two copies can be equally long and differ, and a deleted name took any length. [Two races](bugs/two-races-reuse-a-webhooks-numbers.md) were left after two rounds of checks.

**The rule.** Each commit with events has a random id, and names the id before it. Control takes it only if it holds one of the two, and nothing is posted before that.
Every report of an owner has that condition, so a copy that fails it does not supersede the one that runs. If control has a commit that is at least as long, the sink exits. Otherwise control has forgotten the stream, and the sink begins a new one.

The outbox records that a commit is reserved before it is posted. So at a new stream, a reserved commit is repeated in the old one, where the endpoint can skip it, and any other moves to the new one, since its numbers may be another copy's.
A stream's first commit may follow any id. A successor that finds it unreserved therefore gives the stream another name.

**A wrong guess.** At first the periodic reports repeated a first commit as it was. One that a paused sink sent on waking then registered the stream again after its deletion. The test of that race passed twice, and failed three times of three under load. Now only the announcement may begin a stream.

These options were weighed, and not built.

| Option | Why not |
|---|---|
| A new stream for each process | No number is used twice, but two diverged copies have the same changes applied twice, and endpoints must keep ever more streams |
| Pass the name to a new destination id at each takeover, which control already does by a compare-and-set | Every restored control would hold an old id, and refuse the name |
| Reserve before the commit is stored, which needs no second write | A crash in between looks exactly like an outbox that was set back |
| Let a new owner's first commit add two to the length | Two new owners are then equally long |

**Costs.** Each commit writes to the outbox twice, which we have not timed. `consumer delete` gives a running sink a new stream. Control keeps ids only from cluster version 3, so the earlier checks stay, and until then so do the races.
