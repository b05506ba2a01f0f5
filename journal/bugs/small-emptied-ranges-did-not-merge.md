# Small ranges did not merge once they were empty

**Symptom.** With a `--max-range-size` of 4 MiB, ranges whose keys had all been deleted and collected never merged. The default is 160 times that, and hid it.

**Cause.** Two ranges merge if control thinks them under a 32nd of that size together, and it could be wrong by more in two ways.
A store reported a size only once it had changed by 256 KiB. And the parts of a range under 4 MiB got equal shares of its size, which nothing corrected.

**Fix.** A leader reports whenever its range has shrunk by a quarter since its last report of any kind. The sweep that follows a small range's last write also measures it.

**Tried.** Reporting each shrinkage was not enough by itself, since the leader compared sizes only with its periodic reports, and not with that of its election or split.

**Cost.** A few more reports as a range shrinks, and one more read of a quiet range under 4 MiB.

**Test.** `TestATinyRangeSplitsAndItsEmptiedPartsMerge`.

**Writes during a measurement.** The measured size replaced the count, so what was written while a sweep read the range was not counted, and the range could split late. The same held after a split.
Now that is added to what was measured, which costs nothing. The test is `TestWhatIsWrittenWhileARangeIsMeasuredIsCounted`.
