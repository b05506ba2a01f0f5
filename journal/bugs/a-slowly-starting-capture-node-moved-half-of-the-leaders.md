# A capture node that started slowly moved almost half of the leaders

Stores that capture does not hear [hand over their leaders outside the budget](../broken-links.md), after four seconds. A starting capture node is believed as soon as it hears over half of the stores.
So if it was its shard's only node, and needed over four seconds for the rest, every store that it had yet to reach was ordered to hand over all of its leaders at once. Slowness made more work, and made it for the node that was slow.

The judge now remembers the lowest count of unheard stores since there were none. For two seconds after each new low, those stores count only as slow, so their hand-overs draw on the budget.
A broken link raises the count, so it waits no longer than before.

| Option | Verdict |
|---|---|
| Ignore a capture node for its first half minute | Rejected. One that restarts behind a broken link would stand for that long, and a slower start would still cause the storm |
| Wait whenever the count falls | Rejected. One store that comes and goes would keep a whole rack's leaders within the budget |
| Wait only after a new low | Chosen |

`TestACaptureNodeThatIsStillConnectingCausesNoStormOfHandOvers` runs the real judge and planner on 96 modelled stores, of which capture gains two a second. The fix took the stores with orders from 43 to 6.
A node that gains no store for two seconds still looks like one behind a broken link, and so does one that starts while another shard already misses a store.
