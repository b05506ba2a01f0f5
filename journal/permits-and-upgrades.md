# Permits and rolling upgrades

## The problem

The check before a restart was `ready` in the status. It reserved nothing, so two operators could both pass it and stop a range. It was also too strict: one dead store anywhere made it false for all 400.
An upgrade needed the whole cluster stopped.

## Permits

A grant first asks every store and control node how it stands, and then changes one record in etcd, on the condition that no other grant has come between. Any control node can grant, so a change of leader loses nothing.
Only the ranges of the stores that are asked for count, so a dead store blocks only its own peers.

| Choice | We chose | Because |
|---|---|---|
| A lease, or no expiry | No expiry. Only the wait of repair is timed | A slow holder would stop its node after the lease had passed to another. A forgotten permit is shown, and each refusal names the command that releases it |
| Two holders for one node | Refused | The first one's restart would end the permit before the second had used it |
| Who ends a permit | Control, once the node has caught up after a planned stop | A script that reboots its own machine cannot release anything |
| A crash after the grant | The permit stays. A node keeps a random number in its directory, and deletes it at SIGTERM | At first any restart ended a permit. After a crash, a second asker was then told yes while the first had yet to stop its node. The price is that a holder who kills or resets a node must release the permit |
| A nearly full store | Its peers get no permit, unless the range refuses new values already | At first they did, and commits failed for as long as the peer was down |
| Moves under way | A learner with a permit counts as a voter, and no move adds a store that has one | Otherwise placement could put two permitted stores into one range after both grants |

## Upgrades

`upgrade finalize` is one write of the roster, which also holds each store's build, so no store can go back unseen between the check and the write.
Control and capture nodes are checked just before it. One that goes back in that moment refuses to run, and says why.

Tests need two builds of different cluster versions, and no earlier release has a cluster version. A build tag would compile nearly every package again, so the linker sets one variable in package `version` instead.
That build differs only in the versions that it admits. So it shows that versions are agreed and kept, but it could still read a new format that was written too early. Once there is a real previous release, give that to `verify --previous-binary`.

We expected to need a planned hand-over of the oracle. It was not needed, since its peers take a closed connection as the sign to claim the next epoch at once.
What did hurt was two changes of oracle within seconds, since the second waits out the first one's lead over the clocks. So a new oracle gets no permit until that lead is under 200 ms.
That took the checkpoint's greatest age from 626, 672 and 831 ms to 249, 361 and 618, and the upgrade from 10–12 s to 12–19 s. The runs were not alternated, and had [the small load](past-runs.md#upgrades-and-restarts-beside-a-dead-store). We have not traced what is left.

## Probes

The kubelet has no client certificate. We considered a second port, which every deployment would have to configure. Instead a TLS handshake for HTTP may now end without a certificate.
Such a connection reaches neither server: the node reads one request of at most 4 KiB, answers it, and closes. gRPC's handshake still fails without a certificate.

## At the reference load

These are single runs of `f7fe3e34` on 32 cores, with clean histories. In `rolling-upgrade` from the previous cluster version, the checkpoint was at most 231 ms old, and no commit timed out or lost its answer.
In `crash-beside-dead` it was at most 1.47 s old.
