# A store that was cut off from its peers was thought fit

**Symptom.** Found in review. Control did not mark a store slow that it could reach but that its peers could not, so it was free to plan leaders and replicas for it.

**Cause.** When peers' [slow scores](../slow-stores.md) replaced their round trips, control stopped reading whom they suspect, and a suspected peer has no score.
The test for this case had been rewritten to use scores too, and so went on passing.

**Fix.** A store that most of its peers have suspected for two seconds is slow. The old test is back.

**Test.** `TestTheWordOfAStoreThatIsCutOffDoesNotMakeItsPeersSlow`.
