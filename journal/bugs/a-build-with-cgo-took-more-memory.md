# A build with cgo took more than its memory

**Found** by mistake, in [a long run](../thirty-minutes.md#a-build-with-cgo-takes-twice-the-memory) on 32 cores after a plain `go build`.

**Symptom.** Stores with `--memory 512MiB` took up to 1,112 MiB.

**Cause.** With cgo, Pebble takes its cache and its memtables from C, and Go's heap was still allowed all of `--memory`. That explains 128 MiB of the excess. We suspect C's allocator of the rest.

**Fix.** Such a build takes the cache off Go's limit. We have not repeated the run on 32 cores, so we do not know that this is enough.

We ran three stores with `--memory 512MiB` on three cores, with about 8 MB/s of random values for 75 s, and then took a backup of 210 MB. These are their peaks after the fix, from one run each:

| Build | Under the load | During the backup |
|---|---|---|
| Without cgo | 323 to 361 MiB | 430 to 490 MiB |
| With cgo | 386 to 390 MiB | 523 to 552 MiB |

**Test.** It has none, since the tests' stores are built without cgo.
