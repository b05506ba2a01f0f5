# The usual policies of a bucket stopped the Parquet sink

**Found by** repeating other feeds' public reports against a stand-in with Amazon's documented rules, and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| Under Object Lock it tried for ever | Uploads had no checksum | Each has `Content-MD5` |
| It never connected once manifest 1 was archived | It downloads manifests to count them | An archived one counts as present. We kept `GET`, since the answer to a `HEAD` has no reason in it. Errors name their object |
| A new table with columns needed every archived manifest | Its columns counted as new, so the sink looked for its old files | A new table has none, and is passed over |
| It tried a directory bucket for ever | That has no `start-after` | The bucket is refused, by its name or its answer |
| It exited if a role's keys could not be renewed | The client went on without keys, and was denied | Once there have been keys, having none is an error that is retried |
| An endpoint's path was ignored | The client takes only a host | A path is refused, unless it is the bucket's name |
| A large file never arrived over a slow link | Each transfer had ten minutes | Only a stall ends a transfer |
| A bucket with versions kept the data twice | Deleting a staged file only hid it | A move deletes the version that it has read, if it may |

**Tests.** `TestHostedS3`, and `hosted_test.go` in `internal/objects`.
