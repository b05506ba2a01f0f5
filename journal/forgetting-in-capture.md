# Capture forgets what the stores have collected

**Problem.** A tester put a phone number, deleted it, and forced the horizon past both. A minute later the number was still in capture's log, in plain text.
Only `--disk` bounded the log, so on a quiet node a value stayed for good.

| Option | Why not |
|---|---|
| Delete the segments that end below the horizon | A quiet node has one open segment, which never ends |
| Also end a segment when the horizon enters it | The value then stays until the horizon passes that end, up to twice `--gc-ttl`. After `gc --force` the horizon stands still for hours |
| Delete the segment that the horizon is in | Exact and simple. But a quiet node would lose all its log once in each `--gc-ttl`, and readers would need the stores just when a range may be down |
| Overwrite the old frames in place | A reader that holds the old offsets would report damage, and the header would need a new field |
| **Copy the rest of that segment to a new file** | Chosen |

A frame's checksum depends on its offset and its segment's salt. The copy keeps both, so the format is unchanged and nothing is encoded again.
A crash can leave both files. The copy then overlaps the original, which `Open` already treats as foreign, and the next pass makes it again.

What goes becomes a gap, which readers fill from the stores like any other. So no resume at or above the horizon can be wrong.
A position's evidence may lie just below the horizon. It was already counted by the stores whenever the log lacked it.

The node applies a horizon ten seconds after it has heard it. `gc --force` can put the horizon at the present, and without the wait a live reader that was milliseconds behind would get `resume_too_old`.

A spilled run goes whole if its first change is at or below the horizon, as when the spill is full.

A log that was set aside after a recovery is left alone. The first version cut it like the live one. But it may be the last copy of lost commits, which would then have gone
four hours after the recovery, perhaps before anybody had looked, and within seconds of an upgrade. An operator can delete a log later, but cannot bring one back.

**Cost.** At most one segment of 8 MiB is read and written every ten seconds, for each log. A reader without a name that falls below the horizon can no longer go on from the log.
A deleted value stays in a log that was set aside until an operator deletes that log.

**A wrong guess.** The first version closed the open file after every pass. The next frame would have created that file again, empty. Reading the code found it, and the test now appends between passes.
