# A store that was cut off from all other stores was never repaired

**Found by** a tester of the core, as a lead.

**Symptom.** One store of five reached control and capture, but no other store. Its ranges went on with two replicas for as long as that lasted, and no alert fired. `status` did say that they were not ready.

**Cause.** Only a store that control did not hear was replaced.

**Fix.** A store is *isolated* if it hears none of its peers, while two of those are up and hear others. After `--repair-after`, and no sooner than ten seconds, its replicas are replaced.
It does not learn of their removal, so it goes on listening for its old peers, and is given replicas again once it hears one. `RangefeedStoreIsolated` fires after five minutes, also where there is no store to move to.

**Cost.** A cut that outlasts `--repair-after` now copies the store's ranges.

**Tests.** `TestAStoreThatIsCutOffFromAllItsPeersIsReplacedUntilItHearsOne`, `TestStoresThatAreDamagedOrIsolatedShowInTheMetrics`, and a case in `deploy/prometheus/alerts_test.yml`.
