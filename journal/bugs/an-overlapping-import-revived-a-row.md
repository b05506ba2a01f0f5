# An overlapping import revived a row

**Found by** a tester of the clients.

**Symptom.** A file of corrections had one long-deleted row of an earlier file, and one new row. The deleted one came back, and `import` exited with 0.

**Cause.** Control knew each file by four sampled keys, and a file with none of those passed for new.

**Fix.** The record covers every key, and the question is asked of each missing key, not of the file. An entry has the hashes of a file's keys, and its bounds in two orders: by bytes, and with shorter keys first.
A full record drops its longest list of hashes, and then joins neighbours. So it grows vaguer, where it used to forget the oldest file. A refused import is no longer recorded, or its new keys would be in doubt later.

**Wrong guess.** We had thought that a span would refuse every daily file. By bytes it would, since `1001` lies between `1` and `999`. The second order sets rising numbers apart, and the hashes do so for small files.

**Other ways.** A Bloom filter needs about 32 bits for each key before a large new file passes it, so it gains little over hashes. Keeping deletions in the stores for good would be exact, but a delete would then never free all of its room.

**Cost.** Once the hashes have no room, a new file with random ids under an old prefix needs `--existing keep`. Each missing key is compared with each entry, which was not timed. The record has keys, which only an admin can read.

**Still open.** An import from before the record left nothing once its rows' deletions were collected, as `TestAnExtractOfAnUnrecordedFilePutsBackNoDeletedRow` shows. To doubt every file on an upgraded cluster would make `--existing keep` a habit there, which turns the whole guard off.

We looked again for a narrower rule, and there is none. Take two clusters of `d2c6d7c4`. One imports the key `a` and the other `b`, and each deletes its key. Once those deletions are collected, neither has any trace of which it was.
A file with `a` then revives a row in the first, and is new in the second. A rule must treat both alike, whatever it knows of the cluster's age and losses.
Doubting a key whose neighbours are older than the upgrade would miss it once those have been rewritten, and would refuse new random ids.

**Tests.** `TestAnExtractOfAnEarlierFilePutsBackNoDeletedRow`, `TestOnlyKeysThatAnEarlierFileMayHaveHadAreInDoubt` and `TestAFullRecordLosesNoKeyAndLeavesLaterNumbersFree`.
