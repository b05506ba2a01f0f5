# One machine passed for three racks

**Found by** an outside tester, in the manual.

**How it showed.** Stores without `--rack` each counted as a rack. So one machine could hold all of a range's replicas, while `status` showed three racks.

**Cause.** The default assumed that stores fail separately.

**Fix.** The default rack is the host's name. Containers with names of their own still need `--rack`. Local clusters, such as that of `up`, name a rack for each store, since each stands for a machine.

**Cost.** After an upgrade, replicas that share a machine are moved apart.

**Test.** `TestStoresOnOneMachineAreOneRackByDefault`.
