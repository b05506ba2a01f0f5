// Package node is what control, store and capture have in common: a locked
// data directory, and one port that serves gRPC and HTTP/1.1, with health,
// metrics and the profiler.
//
// A role opens a Node, registers its services on GRPC and HTTP, calls Serve,
// and calls SetReady once it can answer. It has the node Watch whatever could hang.
//
// With certificates, every caller has a role, and an endpoint answers only the
// roles that the table in access.go names. A handler that serves consumers
// must still ask CheckKeys and CheckConsumer.
//
// # Web pages
//
// In every mode, a node refuses a browser's request that comes from a page of another origin, GET included. In plaintext it
// also refuses a host name that is not its own, which defeats DNS rebinding. Its own are any IP address, localhost, the
// machine's name, and those in --listen and --advertise. Programs may also use any name without a dot or, from beyond
// loopback, any at all. Control's peer port refuses browsers altogether. In plaintext beyond loopback, a browser does not
// say where a request for an image comes from, so there a browser gets only the page, what the page asks for, and the health
// probes. Use curl for the rest. A program whose user agent begins with Mozilla/ must send the node's own address as its
// Referer.
package node
