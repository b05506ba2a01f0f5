# A timestamp from control's old disks condemned the latest

**Symptom.** All of control's disks were set back by mistake, and control refused to serve, as it should. The latest disks were put back, and in one round of ten control marked those as set back too. No disks were then left to restore.

**Cause.** The old disks' oracle had handed out one timestamp, by the clock, and the stores remembered it. They showed it to the latest disks before those had an oracle. It was above their mark, which counted as proof of a setback.

**Fix.** A later revision or horizon is proof, and so is a timestamp that is well ahead of the clocks. A node that has any other later timestamp is told to wait, until the oracle's mark has passed it. It would not do to keep the old disks from answering, since they cannot know that they are old until a node tells them.

At first no timestamp counted as proof. A review showed that old disks whose clocks were behind could then hand out lower timestamps for as long as that lasted.

**Test.** `TestATimestampFromOldDisksDoesNotCondemnTheLatest`.

**Cost.** A setback that only a timestamp near the clocks shows now begins a new timeline, and does not stop control. It did that before too, if the oracle had claimed its place before the node came.
Near means within 15 s. For that long at most, such disks may hand clients timestamps below one that a waiting node has heard.
