# Strangers could make a node hold over a gigabyte in unfinished certificates

**Symptom.** Each connection that sent most of a huge certificate made a node hold over 256 KiB, and a node greets 4,096 at once. That needs no valid certificate.

**Cause.** Go's TLS buffers a whole certificate message of up to 256 KiB before it looks at it. By its source, it does so after the handshake too, and so on each of a client's thousands of connections.

**Fix.** TLS may read 32 KiB for the handshake, and as much for each piece of data that it yields. Control's peer port has too few connections to need this.

**Cost.** `rangefeed cert` refuses to make a certificate of over 24 KiB. Another authority's chain must fit too.

**Test.** `TestAStrangerCannotMakeANodeKeepAHugeCertificate` in `internal/node`. No test sends such a message after the handshake.
