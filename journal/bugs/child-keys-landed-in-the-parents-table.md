# Child keys landed in the parent's table

A table took every key with its prefix. With `id: bigint from key[1]`, `invoice/17/line/1`, `invoice/017` and `invoice/1.7e1` all
became invoice 17, and a sum over the invoices counted their lines too.

A table now has a pattern, and a number in a key has one spelling. A key that matches no pattern is a misfit. Skipping it was the other
choice, but a misspelt pattern would then drop invoices silently, and no period could be compared with an audit of the prefix.

Tests: `TestAKeyGoesToTheTableWhosePatternItMatchesOrIsRefused`, and `ChildKeysHaveATableOfTheirOwn` against PostgreSQL and OpenSearch.
