# Confirming leadership, and resolving idle ranges, at no cost per range

**Problem.** Before each watermark a store must know that it still leads each range, and no clock may be
trusted. Raft's own way is a round of heartbeats per range: at 12,500 leaders and 100 fences a second, five
million messages a second for one store.

**Support.** A follower grants support for (range, term) once, and withdraws it when its term changes. We
number the *frames* between two stores, and not the grants. Every frame carries the sender's latest probe and
echoes the last one it received, so under load probes cost no message at all. A gap in the numbers voids all of
that peer's grants, and the same gap tells Raft that appends were lost. That one mechanism replaces
heartbeats, check-quorum and retransmission timers; Raft is never ticked.

A grant that arrives *after* an echo may be used with it, since terms only rise. So a new leader resolves to
the last fence at once, and a split's new range needs no round of its own.

**Resolving without visiting.** Even a loop of 20 ns over 12,500 ranges at 100 fences a second is 2.5% of a core
per store, and cache misses make it several times that. Ranges with the same supporters are confirmed
together, so the resolver keeps one group for each distinct quorum: a dozen or two, thanks to copysets. Only
ranges with locks, a freeze or a stuck quorum are looked at singly.

We considered something simpler: take the minimum over all peers that are not far behind. One peer 150 ms
slow would then delay every range by 150 ms, though each has a quorum without it.

**Suspicion: a wrong first design.** At first a peer was alive if it had *echoed* a new probe within 500 ms,
which proves both directions at once. Under overload echoes queue behind appends. On a machine with five
times more work than cores we saw 1,602 elections in 10 s with no fault at all, and 12,000 with 9,000 ranges;
each election added load. Now:

- any frame counts as life, unless it says that its sender hears nothing from us, or no echo has come for 3 s;
- ticks go through the same queue as frames, so a backlog of our own cannot look like a peer's silence;
- a turn stops taking input after 10 ms, so a busy store keeps talking.

A one-way cut takes 250 ms longer to notice than before.

**A crash need not be waited for.** A killed process refuses connections, and a refused dial now counts as
suspicion at once. In `rangefeed demo`, which kills a store, the worst lag went from 606 to 274 ms (one run
each, on a busy machine). A machine that loses power or its network still costs the 500 ms.

**Without heartbeats, nothing repairs by accident.** The simulation found three stalls that ordinary Raft
would have papered over with the next heartbeat. They are in [bugs/](bugs/).
