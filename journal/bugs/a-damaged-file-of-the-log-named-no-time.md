# A restore named no time for a damaged data file of the log

**Finder.** A tester of the operator's tools.

**Symptom.** With one data file of the log missing or damaged, `restore` failed without the last time that could be restored. After damage it advised running it again, which could not work. The operator had to guess, and give up sound commits or load everything again.

**Cause.** Only the small segment files gave the promised error, though each data file's first timestamp is on record too.

**Fix.** `LogFile.NeededAfter` gives that time, for the plan, the restore and the standby. `backup check` names it for each such file.
A missing file is found before anything is loaded. Damage is found only as the file is read, so the way forward is a sound copy, or empty directories and `--at`.

**Other options.** Reading the whole log first would find damage sooner, and read it twice in every restore. Cutting a begun restore back, as a standby is, would save the second load, but lets two commands disagree about its end. We built neither.

**Cost.** None.

**Tests.** `TestALostDataFileOfTheLogNamesTheLastTimeThatCanBeRestored` and `TestARestoreThatMeetsADamagedFileOfTheLogNamesATimeThatWorks`.
