# A proxy in the environment stopped control

**Found by** a tester of the operator's tools.

**Symptom.** With `http_proxy` or `https_proxy` set, as on many company machines, three control nodes never had a quorum, and `status` blamed their disks. `client/kv` could not write either.

**Cause.** Our own connections are direct. But etcd's transport and TiKV's Go client dial for themselves, and both follow those variables.

**Fix.** `rangefeed control` sets `NO_PROXY=*` for itself, since it calls nothing outside the cluster. `client/kv` adds `grpc.WithNoProxy` to the options of TiKV's client, by reflection, since that has no other way.

**Cost.** A writer that reached the stores only through such a proxy no longer does. TiKV's own clients still follow the variables, so give those a `no_proxy`.

**Tests.** `TestAProxyInTheEnvironmentIsNotUsedWithinTheCluster`.
