# A misspelt `omit` withheld nothing, and arrays counted in two ways

An outside tester found both by reading the manual, which admitted them. `omit: [value.fone]` sent every phone number, and only `tables check` noticed. `value.stops[1]` was the second element in `where`, and the first in a column's source.

## The fix

A new table sends no value until each field of `omit`, `mask` and `where` has been seen in some row (`spellingGuard`). We included `where`, since `value.stauts != "draft"` is the same mistake and sends every draft. A misspelt `keep` sends less, so only `tables check` reports it.
The search comes before the sink stores anything, so the file can simply be corrected. A table that has no rows is recorded in the progress as unproved, and is judged at its first value. We first meant to use the lists of blank tables for that, but a delete takes a table off those.

A new table's `where` may have no literal index above 0. `[0]` and negative indexes have only one reading, and `get` gives the others. Tables that a destination already has keep their meaning.

## Options that we rejected

- Refusing only names that resemble one in the data is a guess, and misses a wrong parent or a synonym.
- Counting from 1 in `where` would silently change what existing files mean.

## The cost

A correct file is refused if a field is in none of the first million keys, or is missing from the first values of a table that began empty. The error gives the `optional` setting that cures it. Each partition reads up to a million keys once.

The tests are `TestAMisspeltFieldIsRefusedBeforeAnythingIsSent`, `TestATableThatBeganEmptyHasItsSpellingCheckedAtItsFirstValue` and those of `tables/spelling_test.go`.

## What a tester of the fix found

We had followed only literal paths, so `none(value.stops, .privat)` still leaked. A name whose parent is computed is now sought at any depth.
We had also left the cure of a table that began empty to `--drop`, which a single delete rules out. The rules of an unproved table can now be corrected in place.
