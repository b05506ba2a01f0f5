# A search of two indexes left one out

**Found by** a tester of the fixes.

**Symptom.** `origin:Fresno AND NOT status:void` over two indexes, of which one had `status`, answered 200 with one of three rows.

**Cause.** The query failed in the other index, and OpenSearch allows partial results by default.

**Fix.** The sink [turns those off](../opensearch-guards.md#several-indexes), or stops if it may not. We had first only advised that in the guide.

**Test.** `TestOpenSearch/SearchOfTwoIndexesLeavesNeitherOut`.
