# A late move in S3 replaced a rewritten file

A move was a copy within the service, with no condition. A stale copy's request could read its source, and land after the successor had given that file
a new column. The old columns were then back for good.

A move now notes the tag of what is in its place, then reads the staged file, and uploads it on the condition that the tag is the same. The file was still staged
after the tag was read, so that was not a later version's. Each file carries its own random name, so no two versions share a tag.

The cost is that every file now crosses the network three times and not once, and that the service must honour `If-Match`. A conditional copy would be cheaper, but our tests' S3
ignores the condition, as other services may, and nothing would show it.

Test: `TestMoveThatLandsLateInS3ReplacesNothing`.
