# The page gave false good news, and status showed full stores as empty

**Found by** an outside test of the page in a browser, and by a newcomer's run of the tutorial.

**Symptoms, causes and fixes.**

| What was shown | Why | What is shown now |
|---|---|---|
| A consumer that had hung for a minute was "caught up" | Its feed's checkpoint is only what was sent | The age of its acknowledgement, once that is overdue |
| "Ready" without a quorum of control | Readiness looked only at the ranges | Not ready, on the page and in the metric |
| All green with a control node down, or one of three stores | The page had no such sentences | A warning, from the same list of control nodes as in `status` |
| Old waits and rates, as if they were current | They came from a node's last report | Nothing, once the node is down or has made no checkpoint for ten seconds |
| A paused sink was "behind", and hid one that failed | Lag counted as worse than retrying | Sinks in trouble first, and "paused" |
| One of two zones that were down | It named the first | All of them |
| 0 replicas on every store, and an error from `range list`, while no range had a leader | A new timeline empties the directory, which only leaders fill | The ranges that followers report as leaderless, which are only shown, and "unknown" for the count |
| NOT READY in two of eight readings of a sound cluster of 400 stores | One roll call had to find every replica caught up | Ready if each range is whole in one of three roll calls, while at most a twentieth are behind. This was not tried again on such a cluster |

The tables and the chart were also unreadable in a narrow window.

**Tests.** `TestThePageGivesNoFalseGoodNews`, `TestAConsumerThatHangsIsAsFarBehindAsItsAcknowledgement`, `TestRangesThatOnlyFollowersKnowAreShown` and `TestAReplicaThatIsBehindOnlyForAMomentLeavesTheClusterReady`.
