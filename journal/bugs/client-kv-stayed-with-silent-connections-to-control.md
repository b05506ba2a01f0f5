# `client/kv` stayed with connections to control that had fallen silent

**Found by** a tester of the operator's tools.

**Symptom.** Run transactions through `client/kv`. Then drop all packets of its open connections to control, and pass new ones, as a firewall or a NAT does that has forgotten them. Nothing committed for as long as we watched, which was nearly three minutes.
If the packets are answered with a reset, commits resume in 2 s. If only its connections to the stores are dropped, they resume in 9 s. Our Python writer goes on after 7 s.

**Cause.** `pdconn.Dial` sets no keepalive. A request for timestamps that is late ends its stream, but the next stream opens on the same dead connection. Only the kernel ends that, which by default takes some 15 minutes.

**Fix.** `pdconn.Dial` pings a connection that has been silent for ten seconds, as `rpc.Dial` does, and gives it up after five more.

**Cost.** None that we could see.

**Tests.** `TestAWriterLeavesAConnectionToControlThatHasFallenSilent`. It allows twenty seconds, and fifteen of those are the two timers, which a crowded machine does not stretch: on one core beside twenty busy loops it needed 15.1.
