# The PostgreSQL sink stayed with a connection that a firewall had forgotten

**Found by** a tester of the operator's tools.

**Symptom.** Run the sink. Then drop all packets of its open connections to PostgreSQL, and pass new ones, as a firewall or a NAT does that has forgotten them. The sink wrote nothing for as long as we watched, which was 100 s.
It logged nothing, and `status` showed it as `running`, with no error and a growing lag. If the packets are answered with a reset, it goes on in 4 s. After a plain cut of 58 s it needed 55 s more, in one run. Nothing is lost.

**Cause.** The sink leaves a silent connection only if the server that its URL leads to lacks that session. Here the server has it, and waits for a statement that never comes. So the sink waits for the kernel, which by default takes some 15 minutes.

**Fix.** The probe also asks what the session waits for. If three probes in a row find it waiting for the sink, while the sink waits for it and no byte moves, the sink closes the connection, ends that session and connects again.

**Cost.** A statement that spends over nine seconds in the buffers of a slow link looks the same, and is sent again. The patience for [long ones](the-postgres-sink-misjudged-silent-connections.md) doubles each time, so it gets through.
If the silence begins in the middle of a short reply, it is still left to TCP's keepalive, which takes under three minutes.

**Tests.** `TestPostgresSinkLeavesAConnectionThatAFirewallHasForgotten`.
