# A renewal that was half copied stopped control once its connections broke

**Found by** a tester of the operator's tools.

**Symptom.** Run three control nodes with certificates. Renew those, and copy each new `tls.crt` over the old one, but not `tls.key`. Everything goes on, and `status` says `ready` and `3 up`.
Then reset the connections between the control nodes, as `ss -K` or a firewall does. Control has no quorum until the keys are copied too, and says only that it waits for one. With both files copied, it recovers.
[The page on security](../../docs/security.md#renewing-and-withdrawing) says that nodes pass over a set that does not fit together.

**Cause.** Our own connections do, since `certs.Dir` keeps the last set that fitted. But `Quorum.peerTLS` gives etcd the paths, and etcd reads the files for each connection that it dials. The roll call uses only our connections, so it notices nothing.

**Fix.** None has been made yet. The node could give etcd copies of its own, which it replaces only with a set that fits. Failing that, the roll call should show the node as down while `checkCerts` fails.

**Tests.** `TestControlRedialsThoughARenewalIsHalfCopied` is expected to fail.
