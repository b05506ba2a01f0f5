# Requests for a dead range filled a capture node's room

**Found by** an outside tester of commits, by reading. We then showed it.

**Symptom.** While 300 callers asked for a key of a range without a quorum, `GET /v1/kv` for a sound range had no answer. About 17 such requests a second were enough.

**Cause.** A request may read large values, so a node runs only 256 small ones at once. One that waited for a range kept its place for up to 15 s.

**Fix.** The node's feed already knows which ranges have no leader, so nothing need be asked. A request for such a range gives up its place before it has sent anything, and waits for a second room.
It does run there, since the feed may be wrong. While it waits it looks again every 100 ms, or a failover's requests would stay behind those of a dead range.
A request that was already running when its range died moves to a third room, which newcomers cannot fill.

| Another cure | Why it was not taken |
|---|---|
| A request that has waited gives up its place | Thousands would then read their values together when the range returns |
| A newcomer ends the oldest request | A failover would turn commits into unknown outcomes, and more callers still fill the room |
| Each range gets a share | Two dead stores take many ranges with them |
| A request that waits first checks that its ranges answer | In an overload it adds reads that nothing bounds |
| A full second room refuses at once | A plain failover would refuse requests that used to wait |

**Cost.** Each key of a request takes a look-up in the frontier. While ranges have no leader, a node may run up to 160 MiB of requests, where it ran 64.
A waiting body must count somewhere. So once 32 MiB of them wait, a further request for a range that has had no leader for 5 s gets 503 at once.

**A key that stays locked** did the same, though its range was sound. The feed names only the range of such a lock, and to set all of that range's requests aside would hold up its other keys.
So the gateway counts, for each key, the requests that have run for over half a second. A key with 16 of them is stuck, and its requests use the second and third rooms too. A request's other keys stay below that count.
If 32 MiB of bodies wait and the second room is full, a further request for a stuck key gets 503 at once. We first gave it 5 s, as in a failover, but the crowd then held the first room for that long whenever its running requests had all timed out together.
That test also showed that a request must look at its keys again after it has waited for the first room. A crowd that is spread over many locked keys, with under 16 requests for each, still fills that room.

**Tests.** `TestRequestsForARangeWithoutAQuorumLeaveRoomForOthers` on real processes. `TestRequestsForARangeThatDiesStandAside`, `TestAFailoverBesideADeadRangeRefusesNothing` and `TestARangeThatOnlySeemsLeaderlessIsServed`.
For a locked key, `TestRequestsForAKeyThatADeadRangeKeepsLockedLeaveRoomForOthers` and `TestRequestsForAKeyThatStaysLockedStandAside`.
