# A replay read large values many times

**Symptom.** Found by reading. When many of a store's ranges had values as large as an answer, a replay had the store read 7.6 times what it returned. With several such values in each range it was 14.9 times.
No answer was wrong.

**Cause.** A call reads [eight ranges at once](an-old-gap-was-read-no-faster-than-it-grew.md), and each takes at least one value. Those that do not fit the answer are dropped, and the next call named the same ranges again.

**Fix.** The reader remembers the largest change that each store has sent it lately. If fewer than eight of those fit an answer, it names only as many ranges as fit. Nor does it try a small call whose answer it would have to drop.
The same replays now read 1.1 and 1.8 times what they return. The rest is the first call, and the value at which a step stops, which the next step reads again.

**What we rejected.** The store cannot return all that it has read, since that would be 32 MiB in each of a reader's 16 calls. Nor can its lanes wait to see each other's values, since their purpose is to wait for the disk together.

**Cost.** Large values are read from fewer ranges at once. After one of 4 MiB, the next six calls to that store name fewer than eight ranges, or nine if they are small calls.

**Test.** `TestAReplayOfLargeValuesReadsLittleMoreThanItReturns`.
