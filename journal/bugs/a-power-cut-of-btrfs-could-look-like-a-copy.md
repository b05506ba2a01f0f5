# A power cut of Btrfs could look like a copy

**Symptom.** After a power cut, control on Btrfs would wait for `restore --moved`. This was found in the kernel's history, and was not reproduced.

**Cause.** Until the kernel's commit 1ef94169db09 of 2025, Btrfs left the birth time out of the log that `fsync` writes, so a young file came back born in 1970. `rangefeed.birth` is always young, and any other birth time counted as [a copy](../copied-directories.md).

**Fix.** A birth time that is ten years before the recorded one, or ten years after the file's last change, counts as damage. `TestABirthTimeThatAPowerCutHasDamagedProvesNoCopy` checks that.
