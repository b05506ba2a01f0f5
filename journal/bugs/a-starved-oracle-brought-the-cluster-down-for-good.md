# A starved oracle brought a large cluster down for good

**Symptom.** On 400 stores, commits fell to about none when control's machines were short of cores, and stayed there after the machines were free.

**Cause.** Stores kept sending to an oracle that could not keep up. Each change of oracle then brought look-ups, hand-overs, elections and pushes, which starved the next oracle. [The journal](../collapses.md) has the chain.

**Fix.** Stores pace their votes and look-ups by control's answers, and an oracle that is slow for all moves no leader. The oracle keeps its office through a stall while a control node is away.

**Tests.** `TestStoresKeepTheirLeadersWhileTheOracleIsSlowForThemAll`, `TestRareFencesDoNotPutAPeerOutOfReach` and `TestElectionsForStallsHaveABudgetAndADeathIsStillNoticed` in `internal/store/replica`, and the tests of `uplink/vote_pace.go`, `push/lookups.go` and `oracle/office.go`.
