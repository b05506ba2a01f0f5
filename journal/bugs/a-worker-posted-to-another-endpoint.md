# A worker posted to another endpoint

An outside test of the destinations started a second worker with the same outbox and another `--to`. It took half of the partitions, and production's endpoint got 48 of 100 changes.

**Cause.** Workers compared only the place of their progress. A webhook's URL and Kafka's registry are no part of that.

**Fix.** A report also has a hash of the endpoint, which the cluster compares like the place from version 5 on. It could not go into the place itself, since a new place leaves a hold behind. Nor could it go into the progress, which does not say whether the worker that wrote it is alive. The URL's query counts, so a token there can change only while all workers are stopped.

The same test found that a worker exited if it took over a partition while the endpoint answered 404. Each turn had its own record of whether the endpoint had ever answered. The process now has one.

**Test.** `TestWorkersOfAWebhookShareOneEndpointAndWhatTheyKnowOfIt`.
