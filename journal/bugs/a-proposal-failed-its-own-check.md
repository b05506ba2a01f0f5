# A proposed file failed `tables check`

**Found by** running `propose` and then `check` on odd values.

**Cause.** A field that was null in every row, as `deleted_at` often is, got a `json` column. `check` takes a column that is always null for a misspelling.

**Fix.** Such a field gets no column. Its type is unknown, and a column can be added later but cannot change its kind.

**Test.** `FuzzSampledRowsFitTheirProposal` runs the check on each proposal.
