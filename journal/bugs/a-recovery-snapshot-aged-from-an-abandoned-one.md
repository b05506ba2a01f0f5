# A recovery snapshot's hold aged from an abandoned one

**Found by** a tester of the readers, by reading.

**Symptom.** A consumer that the horizon had passed began a snapshot and gave it up. It began another nearly `--max-hold` later. The hold lapsed in the middle of that one, which was refused if it outlasted `--gc-ttl`.

**Cause.** The hold kept only the earliest such start, so that a look at the feed could not release a snapshot that was under way.

**Fix.** It keeps the latest too, and holds from there once the earliest has lapsed or been passed.

**Cost.** One more timestamp in the hold of a consumer that is behind the horizon, and one write of control for each of its new snapshots. Of three or more starts, those in between are held only as long as the first.

**Tests.** `TestARecoverySnapshotIsHeldThoughAnEarlierOneHasLapsed`.
