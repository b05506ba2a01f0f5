# `up` forgot how many stores it had

**Found by** a tester of the operator's tools.

**Symptom.** A cluster that `up --data DIR --stores 5` had made was started again with `up --data DIR`. Three stores started and waited for the other two, and `up` said nothing for two minutes.

**Cause.** The cluster was laid out by the flag's default alone.

**Fix.** Without `--stores`, `up` starts every store that the directory has. With a smaller number, it says at once that ranges will wait.

**Cost.** None.

**Tests.** `TestUpStartsEveryStoreOfAKeptClusterOrSaysThatItDoesNot`.
