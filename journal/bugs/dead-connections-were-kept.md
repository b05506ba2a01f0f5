# Dead connections were kept, and a name led only to its first address

**Symptom.** A firewall forgot a webhook's one HTTP/2 connection, and nothing was sent for 939 s. Given one DNS name for two capture nodes, Java had nothing for 70 s after the first was killed, and Python after it was paused.

**Cause.** A request that times out ends only its HTTP/2 stream, and nothing pinged the connection. A paused process still accepts connections, so every dialer that takes the first address that accepts chose it again.

**Fix.** `internal/redial` is the one dialer and HTTP transport of the Go clients and the sinks. It pings, and gives each address of a name its turn. The Python and Java readers take the next address of a name in each round.
Java's writer pings, which also makes gRPC leave a name's silent address. Python's writer and the PostgreSQL sink did both already.

**Not chosen.** `TCP_USER_TIMEOUT` would also end an HTTP/1.1 connection that dies amid an upload. But it ends one whose endpoint is only slow to read too, at every try, and the request's deadline already covers that case.
Staying with an address until it fails needs each caller to report its failures. Plain turns need no such report, and a pool soon holds only sound connections.

**Wrong guesses.** gRPC's `round_robin` looked like the cure for Java's writer. With the copy of gRPC in TiKV's client it made no connection at all, and the pings alone are enough.
Java's reader first named its chosen host by an address that still had the name, which `HttpURLConnection` looked up again.
