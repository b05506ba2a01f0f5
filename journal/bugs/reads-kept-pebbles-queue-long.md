# Reads kept Pebble's queue long

**Symptom.** Found by review, and then measured. We queued 48 MiB of small groups behind a hung ingestion, let the disk go, and had the
writer commit and read in turn. It managed 248 reads in 5 s, and 34 MiB were still queued. A store's loop would have crawled
for seconds after its disk had recovered.

**Cause.** Each read looks through the whole queue for writes within its bounds, and held the queue's lock meanwhile. The goroutine that
gives groups to Pebble needs that lock for each one. So the longer the queue, the less time was left to shorten it.

**Fix.** A read copies the list of groups, and looks through them without the lock. The same queue was then gone within 0.5 s, with
1,000 reads done. (One run before and two after, in memory, on a busy machine.) While Pebble is stalled, a read still costs time in
proportion to the queue: about 20 ms at that size.

**Test.** `TestTheBacklogShrinksWhileAReadLooksThroughIt`, which catches the planted bug `read-holds-backlog`.
