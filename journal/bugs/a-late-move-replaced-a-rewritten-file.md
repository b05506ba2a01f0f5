# A late move in S3 replaced a rewritten file

A move was a copy within the service, with no condition. A stale copy's request could read its source, and land after the successor had given that file
a new column. The old columns were then back for good.

A move now notes the tag of what is in its place, then reads the staged file, and uploads it on the condition that the tag is the same. The file was still staged
after the tag was read, so that was not a later version's. Each file carries its own random name, so no two versions share a tag.

The cost is that every file now crosses the network three times and not once, and that the service must honour `If-Match`. A conditional copy would be cheaper, but our tests' S3
ignores the condition, as other services may, and nothing would show it.

Test: `TestMoveThatLandsLateInS3ReplacesNothing`.

## A late upload did the same

That a file is still staged proves nothing. A first try at staging it can land after the retry, the commit and the successor's new column. A stale copy that then woke found it staged, and put the old columns back.
A move that finds a file in its place now looks for the manifest after it has read the tag, and does nothing if that is there. It costs one more request for each file that is rewritten.

Test: `TestUploadThatLandsLateInS3BringsNoOldColumnsBack`. Besides, four copies with growing columns were run against each other 400 times, with one request in eleven failed, delayed, repeated, cut short or left without its reply. Each change was there once, in the last columns.
