# The PostgreSQL sink stayed with a primary that had fallen silent

**Found by** a tester of the sinks.

**Symptom.** Give the sink a URL with a primary and its standby, and `target_session_attrs=read-write`. Silence the primary, and promote the standby. If the primary's packets were dropped, as when its machine loses power, the sink followed after 943 s.
If its processes were frozen, as by a disk that hangs, the sink had not followed after 20 minutes. All that time it logged nothing, and `status` showed it as `running`, with no error and a growing lag. After a crash of the primary, which resets its connections, it follows at once.
Nothing is lost, but no period closes. A restart of the sink cures it.

**Cause.** Only connecting has a time limit. A statement waits for its answer for as long as the kernel keeps the connection, which is some 15 minutes with data that is not acknowledged, and for ever if the other kernel still answers. The Kafka and OpenSearch sinks limit each request.

**Fix.** A statement may rightly take minutes, so a plain deadline will not do. While a connection has waited in silence for three seconds, the sink opens a second by the same URL. If that leads to a primary which does not have the first one's session, the sink closes the first and connects again.
The connection that closes periods does the same. If the URL leads nowhere else, there is nothing to do but wait.

**Cost.** One query for each connection, and a short second connection every three seconds during a long statement.

**Tests.** `TestPostgresSinkLeavesAPrimaryThatHasFallenSilent`.
