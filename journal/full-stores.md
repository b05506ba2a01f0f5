# A full store's files

Each flush writes its own files of values, and Pebble rewrites them one by one but never merges them. A model of 600 GB, whose files were 256 times too small,
had 21,127 tables and 99,105 files of values. Opening it took 5 s of CPU, and the check for missing files that each `status` asks for took 0.42 s.

| Option | Result |
|---|---|
| Keep only values of 16 KiB and more apart | At the equal of 200 GB, 7,093 files in place of 39,077. Pebble wrote 29% more |
| Larger tables | Not tried. A compaction of eleven tables must fit the disk's reserve of 1 GiB |
| **Keep values of 512 bytes apart until there are 4,096 such files, and then those of 16 KiB** | Chosen. A store of up to some tens of GB writes as little as before |

One run of `go test ./internal/store/engine -run - -bench AModel -benchtime 200x`, on a RAM disk and three busy cores, modelled 200 GB with files 64 times too small.
It had 6,999 tables and 4,112 files of values, opened in 0.94 s, and was checked in 14 ms. By proportion, 675 GB would have about 28,000 files, open in 3 s and be checked in 50 ms.

To include the sync of every file that a store makes as it starts, we cut a real store's 84 MB into 30,004 tables. With those dropped from the page cache, it served after 4.6, 5.1 and 6.6 s,
on five busy cores and a virtual disk. The last two starts followed a SIGKILL. `rangefeed status` then took 0.3 to 0.6 s. The inodes were still cached, so a start after a reboot will take longer.

A store whose values are mostly above 16 KiB still gets a file or more for each flush. A store that already has many files keeps them until their values are deleted.
