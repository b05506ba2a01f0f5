# Strangers at the peer port ended a control node

**Symptom.** Silent connections, with no certificate, made a node exit with "too many open files".

**Cause.** The peer port had none of the main port's limits. Once the connections had every descriptor, the node could not save `member.json`.

**Fix.** The port keeps 256 connections that have made no request, and apart from them 128 that have, which under TLS only a node can. Beyond that it closes the oldest
of the host that has the most. So strangers never displace a peer that is connected, and a flood from fewer than about a hundred other hosts never displaces one that is connecting.
Headers are limited to 8 KiB. A plain limit on the listener saved the node too, but let strangers keep its peers out.

**What remains.** A flood from very many hosts, or from a peer's own, can drop that peer's handshake if 256 connections arrive during it. The peer tries again. That is [a stated limit](../../internal/memaccount/doc.go), and no node ends.

**Cost.** The port serves at most 128 connections that have made a request, where a peer needs about ten, and refuses larger headers. Without TLS a stranger can make a request too, and so competes for those 128.

**Tests.** `TestStrangersAtThePeerPortCannotEndAControlNode`, `TestAFloodAtThePeerPortDisplacesOnlyItself` and `TestANodeRestartsWhileStrangersCrowdAPeersPort`.
