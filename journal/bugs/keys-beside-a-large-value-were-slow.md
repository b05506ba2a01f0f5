# Each key beside a value of 4 MiB took milliseconds to read

**Symptom.** With `before=true`, replaying a transaction of 5,000 keys took 10 s or more. With a value of 4 MiB just before those keys, on a busy
machine, it took 30 to 46 s, against 10 ms without previous values.

**Cause.** We suspected a quadratic path or a call for each key, and there was neither. A search for a key that a table lacks reads the block beside its place.
Pebble caches no block that is larger than one shard of its cache, and makes four shards for each core. At a store's usual eight cores, 128 MiB gave shards of
exactly 4 MiB. So the large value's block was read and decompressed again for every key. `Get` and `BatchGet` search in the same way.

**Fix.** The cache's size is chosen so that a shard has at least 8 MiB: it is 128 MiB, but 80, 96 and 112 MiB at five, six and seven cores. The replay takes about 50 ms.
Pebble's separation of large values into files of their own would keep them out of the blocks altogether. It changes what is on the disk, and was not tried.
Without it, a large block can still miss the cache while unflushed memtables take most of that, or when two of them share a shard of 8 MiB.

**Test.** `TestKeysBesideTheLargestValueDoNotEachReadItFromTheDisk` in `internal/store/engine`. It also notices if Pebble changes how it makes shards.
