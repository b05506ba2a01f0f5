# An unindexed field was found by its words

**Found by** a tester of the fixes.

**Symptom.** A template mapped `value.card` with `"index": false`, and `q=4111` found the document.

**Cause.** The sink listed every scalar of a value in `@words`.

**Fix.** It leaves out what a field or a dynamic template of the user's keeps from the index. A mark on its own [guards](../opensearch-guards.md) tells the objects that it has disabled from the user's.

**Test.** `TestOpenSearch/UnindexedFieldHasNoWords`.
