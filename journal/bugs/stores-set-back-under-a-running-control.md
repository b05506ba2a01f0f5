# Stores were set back under a running control, and nobody noticed

**Symptom.** Every store was restarted on a disk that was 150 to 350 ms older. Sinks ran on, and both capture nodes served changes that the audit lacked.
With disks that were 3 s older the feed stalled, but positions still got 200.

**Cause.** Only a restart of control began a timeline. Control's count of each store's synced writes is about a second old, and the peers that
knew better had restarted too. At 3 s control did refuse the disks, but nothing told capture that its log was now ahead of the stores.

**Fix.** Before control admits a store, it checks that another replica of each of its ranges is still reporting. If not, it
[begins a timeline](../one-history.md), and the store waits to hear of that before it serves. In a new timeline, capture accepts no position
and serves nothing from its log for keys whose ranges have not answered.

**Tests.** `TestStoresThatAreAllSetBackALittleEndTheTimeline`, `TestCaptureServesNothingOfStoresWhoseDisksWereAllRefused` and
`TestRestartsOfStoresBeginATimelineOnlyIfNoReplicaStaysUpAndRefuseNoPosition`, all with real processes.
