# One cluster version

**The problem.** At `ee6a5eae`, five protocol numbers had to match exactly: gRPC's user agent, control's greeting, the stream to capture, the stores' frames, and the control nodes' hellos.
So every change of a format stopped the whole cluster. The first of those numbers also applied to consumers, so raising it would have refused every Go client.

**The design.** Control keeps one number in its roster. A binary supports its newest version and the one before, and [`internal/version`](../internal/version/version.go) has the rules.
Only version 1 exists so far, and no command raises it yet. Tests pose as later releases through `node.Config.Versions`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the version checked? | In one header of every call between nodes, in the frames' HTTP upgrade, and in control's hellos | A field in each first message. `Join` had no such field, so a store of the wrong release got a new incarnation before it was refused |
| How does a node learn a new version? | Only from control. It answers "try again" to a peer that has heard first | From any peer. That saves a retry, but one directory from a later state could then upgrade a restored cluster for good |
| Where does control keep it? | In the roster | In a record of its own. A store of the earlier release could then join between the check and the write that raises it |
| Where does a node keep it? | In its directory's marker, as format 4 plus the version | In a new field under the marker's checksum. `ee6a5eae` would take such a marker for a damaged one, replace it and go on |
| When does an old directory get version 1? | When the cluster admits the node | At its start. One new binary that was started by mistake would then lock the old release out of that directory |

A connection for frames outlives a change of the version. So its sender redials when its own version rises, and the peer sees a new handshake before any frame of the new version.
The command that raises the version should measure what those redials and retries cost the checkpoint. If it is too much, raise it in two steps: all nodes accept, and then all send.

Nodes still send the user agent `rangefeed-wire/2`, which never changes. It is the only thing that makes a node of `ee6a5eae` refuse every call with a clear message.
The stores' and control's own format numbers rose once more, so that `ee6a5eae` refuses their data even if the marker is lost.

**What the stored cluster found.** `internal/lab/released` opens a cluster that `ee6a5eae` made. Its first run failed: control accepted "the current format or the earliest", and format 3 had just become neither.
No unit test saw that. The first archive also had no Pebble tables, since a small store keeps everything in its log, so the script now writes 18 MB of filler.
The archive's clocks are five years behind, so that the test takes the same path, through `clock confirm`, on any machine and in any year.
