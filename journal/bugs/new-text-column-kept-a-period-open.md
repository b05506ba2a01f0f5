# A new text column kept a period open

**Symptom.** After a `text` column was added over a field that held the number `1e2`, the next close failed with "a typed column has
been altered", although nobody had touched the tables. Found by reading, and then reproduced.

**Cause.** The history was filled from the store's own text, `1e2`, and the rows from `jsonb`, which had made it `100`.

**Fix.** A number in a text column is always written as `jsonb` writes it.

**Test.** `TestBilling/NewColumnBalancesThoughJSONBRewritesNumbers` in `integration`.
