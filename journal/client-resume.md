# Handing out each change once

The feed repeats changes after a reconnect, and two capture nodes cut their checkpoints at different
timestamps. A sink that commits "these changes, and this checkpoint" needs neither to show.

## Dropping repeats

- **Commit order** needs one position: the last (timestamp, key) handed out. The catch is a checkpoint from
  the new node that falls *below* changes already handed out. It is true, but a sink that stored it with those
  changes would apply them again after a restart. The client withholds it and adds its sum to the next.
- **Key order** has no position. We weighed a map from key to its latest timestamp, which grows with the
  keys' length and does nothing for the digest, against a heap of (timestamp, hash) at 16 bytes a change. The
  digest needs that heap anyway, so the repeats are found in it too.
- That heap grows while the checkpoint is stuck: 38 MB a minute at 40,000 changes a second. Failing at a limit
  would turn one range's outage into a dead consumer. Commit order is also in order for each key, so at the limit
  the reader asks for that instead, and goes back afterwards. Freshness is lost and nothing else.

Digests are checked over what is handed out, not over what arrives, so a mistake in any of this is an error
and not a wrong total.

## Leaving a node

| The node is | Known by | Why not otherwise |
|---|---|---|
| dead | the stream's error | |
| paused or unreachable | a second of silence; the node sends an empty batch every 200 ms | gRPC's keepalive cannot be set under 10 s |
| cut off from the stores | a heartbeat, and another node whose checkpoint *of the same keys* is 500 ms ahead | Leaving on heartbeats alone reconnects everybody whenever one range is stuck, and in key order sends the whole backlog again |

Nodes are chosen on their own answer to a parallel `Describe`, not from control's list, which is seconds
behind. With a real node paused, `rangefeed tail` started, lost its node and had the next commit from another
within 1.1 s in all (one run of `TestVerbs`, on a busy shared 32-core machine).

The Python client has no `Describe`. It moves on after two heartbeats, then four, then eight.

## A consumer with no checkpoint yet

`consumer=NAME` before the first ack starts from now rather than failing. A 404 would catch a misspelt name, but
would make every new consumer's first request a special case. `Rangefeed-From` says where it started.
