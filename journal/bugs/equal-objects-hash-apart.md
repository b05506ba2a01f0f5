# Equal objects hash apart

**Found by** a tester of the sinks.

**Symptom.** Two writers spaced one address differently, and its masks did not join.

**Cause.** `hash` takes a text's characters, but the bytes of anything else.

**Fix.** It hashes one spelling of each value, and the progress records that as a requirement, which also keeps an earlier build away. A destination that has hashes and no such record keeps the old form, in new tables and partitions too.
The mask `hash_as_written` lets a new destination join an old one. Texts and plain integers have the same hash in both forms.

**Other ways.** RFC 8785 rounds numbers to doubles, so two large ids would get one hash. Giving the new form the new name would leave the default wrong. To refuse a field that is not spelt canonically would stop a sink at its first `12.50`.

**Wrong guess.** We had thought that any fix must change stored hashes.

**Cost.** An old destination hashes by spelling until it is loaded anew. With `hash` in both, an old and a new one do not join on a field that is not spelt canonically. A new destination with `hash` cannot go back to `d2c6d7c4`. The first version read a field once for each of its levels, and a tester's 2 MB in 3,000 levels took 8 s. It is now decoded once, as `TestADeepFieldIsHashedAboutAsQuicklyAsAFlatOne` checks.

**Tests.** `TestEqualObjectsHaveOneHash` and `TestADestinationKeepsItsFormOfHashes`.
