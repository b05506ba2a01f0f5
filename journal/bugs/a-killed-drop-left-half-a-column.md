# A killed drop left half a column in OpenSearch

Nothing was stored until every document had been written again. After a kill the old file was accepted, and 7,763 of 9,000 documents had the column.

The progress now lists the tables that are being rewritten, from before the first document until the commit that stores the new file. The next start goes through them
again under whichever file it has, so it finishes the edit or undoes it. That covers a new column too.

The cost is a new field in the progress, one more commit before a rewrite, and a rewrite from the first document after an interruption.

Test: `TestWrongDocumentsInOpenSearch/InterruptedDropLeavesNoColumnHalfEmpty`.
