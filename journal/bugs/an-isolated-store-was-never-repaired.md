# A store that was cut off from all other stores was never repaired

**Found by** two testers of the core.

**Symptom.** One store of five reached control and capture, but no other store. Its ranges went on with two replicas for as long as that lasted, and no alert fired. `status` did say that they were not ready.

**Cause.** Only a store that control did not hear was replaced.

**Fix.** A store is *isolated* if it hears none of its peers, while two of those are up and hear others. After `--repair-after`, and no sooner than ten seconds, its replicas are replaced.
Once it is empty it has no peers, and placement avoids its links for five minutes, like any that were broken. `RangefeedStoreIsolated` fires if it still has replicas after five minutes, as where there is no store to move to.

**Cost.** A cut that outlasts `--repair-after` now copies the store's ranges.

**Tests.** `TestAStoreThatIsCutOffFromAllItsPeersIsReplacedUntilItHearsOne`, `TestStoresThatAreDamagedOrIsolatedShowInTheMetrics`, and a case in `deploy/prometheus/alerts_test.yml`.
