# A renewal that was half copied stopped control once its connections broke

**Found by** a tester of the operator's tools.

**Symptom.** Run three control nodes with certificates. Renew those, and copy each new `tls.crt` over the old one, but not `tls.key`. Everything goes on, and `status` says `ready` and `3 up`.
Then reset the connections between the control nodes, as `ss -K` or a firewall does. Control has no quorum until the keys are copied too, and says only that it waits for one. With both files copied, it recovers.
[The page on security](../../docs/security.md#renew-a-certificate) says that nodes pass over a set that does not fit together.

**Cause.** Our own connections do, since `certs.Dir` keeps the last set that fitted. But `Quorum.peerTLS` gives etcd the paths, and etcd reads the files for each connection that it dials. The roll call uses only our connections, so it notices nothing.

**Fix.** etcd takes the certificate for each connection from `certs.Dir`, as our own connections do. Its hook for that is not exported, so `peerTLS` sets it by reflection, and every test of control with certificates fails if a release of etcd changes it.
To give etcd copies of the files would have put the node's key into its data directory, and so into backups.

**Cost.** None. A node that must start etcd amid a renewal still waits until the files fit together, and says so.

**Tests.** `TestControlRedialsThoughARenewalIsHalfCopied`.
