# TLS and roles

Every node serves gRPC and HTTP/1.1 on one port, to callers that range from other nodes to a consumer that may see
one prefix. All figures are from a shared 32-core machine whose load average was 116 to 190, so they are rough.

## One port

gRPC can be served through `net/http`, but that gives up its own transport, and messages are our budget. So the node
accepts a connection, does the TLS handshake, reads four bytes, and hands it to one of two real servers. Only
HTTP/2 begins with `PRI `. Choosing by ALPN would not work in plaintext.

Doing the handshake ourselves gave one place for the rest: the caller is identified once per connection, and the
certificate files are read again for each one, so there is no watcher and no signal to send.

## Where the rules live

A check in each handler fails open: the one that is forgotten answers everybody. So there is one table, consulted
before the handler, and for gRPC before the request is read. What is not in it answers nobody.

The test asks real nodes for their endpoints (92 on control) and calls each with each role. Comparing the answers
with the table alone would pass any table, so it also holds a separate upper bound for each role. That earned its
place within minutes: see [bugs/writers-could-reach-etcds-membership-calls.md](bugs/writers-could-reach-etcds-membership-calls.md).
With a rule deleted, or the check of prefixes turned off, the tests fail as they should.

Prefixes cannot go in the table, because they depend on the request. A request that is too wide is refused rather
than narrowed, since a narrowed feed's checkpoints would vouch for keys that it never carried.

## What a consumer could still do

Reading the finished handlers as a hostile consumer found five things that the table and the prefix check let through:

| It could | Now |
|---|---|
| learn a neighbour's transaction from a heartbeat, as a lock holds its whole range | the transaction is left out |
| learn keys from any internal error that quoted them | such errors are replaced |
| get more scans by varying its name or address | they are counted by certificate |
| take all 2,048 feeds of a node, or all 4,096 names | it may take half, and 512 |
| run any number of audits through control | four at a time |

gRPC has one size limit per server, and it must admit a writer's batch of 4 MiB values. A consumer's requests are
bounded another way: 1 MiB/s over all its connections, and ten seconds for each request.

## What TLS costs

`rangefeed bench --rate 4000 --stores 3 --ranges 300 --duration 12s`, with and without `--tls`, in turns. Every
run's history was clean.

| | Plaintext, four runs | TLS, four runs |
|---|---|---|
| p99 checkpoint lag, ms | 70, 59, 57, 53 | 134, 42, 58, 56 |
| p99 commit latency, ms | 55, 60, 46, 46 | 105, 35, 50, 51 |
| CPU of all nodes per commit, µs | 928, 939, 911, 906 | 911, 1,080, 1,028, 921 |

The means differ by 7% in CPU. Lag varies more between runs than between the modes, so these runs show no cost in
lag and could hide a small one. They should be repeated on a quiet machine, at the reference load.

One gRPC call and its echo, on two cores (`BenchmarkEcho`, median of three): 81 µs in plaintext and 103 µs with TLS
at 256 bytes; 1.46 ms and 1.62 ms at 256 KiB.
