# Control kept ranges that a restore of the stores had lost

**Found by** a tester of backups and restores.

**Symptom.** Ranges split or merged just after the stores were copied, and the stores alone were restored. The keys could not be read. Or two stores deleted a whole range, since control said that it had been merged away.

**Cause.** Control kept its directory through a new timeline, and takes nothing of a lower version.

**Fix.** Each control node empties its directory and its frontier at a new timeline. A report counts only in the timeline that it names.

**Cost.** A range whose stores are all down loses its name at a new timeline, unless the oracle has recorded it. While the directory has a hole, a store's restart can wait 1.5 s and begin a timeline.

**Tests.** `TestControlForgetsTheRangesThatARestoreOfTheStoresHasLost`.
