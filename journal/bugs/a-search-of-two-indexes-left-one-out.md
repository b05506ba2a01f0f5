# A search of two OpenSearch indexes leaves one out

A tester of the fixes searched loads and invoices for `origin:Fresno AND NOT status:void`. Only invoices had `status`, and the answer was a 200 with one of three rows.

**Cause.** `allow_unmapped_fields: false` fails the shards of one index, and OpenSearch allows partial results by default.

**It is open.** We reasoned about two fixes, and ran neither. To map every table's columns in every index would not cover a template's fields or another sink's indexes, and would fix the type of a name that a table may want later. To turn partial results off changes the whole cluster, which is not the sink's. The guide gives the user both ways.

**Test.** `TestOpenSearchSearchesTwoIndexesByAFieldOfOne`, which is expected to fail.
