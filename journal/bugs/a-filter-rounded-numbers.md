# A filter rounded numbers

A table's `where` is written in Expr, which computes with `int` and `float64`. So it silently chose wrong rows:

- An id above 2^63 or a long decimal was rounded, in a field or in a literal. `string(value.u) == "18446744073709551615"` was false for that very number.
- An id above 2^53 was rounded as soon as it met a fraction, a division or `float()`.
- Sums and products overflowed, and `0.1 + 0.2` was not `0.3`.
- `value.id == 17` was false for `"17"`, although a `bigint` column takes that for 17.

Making a misfit of every row with a long number was simpler, but a sink's filter cannot be changed, so one large id would have stopped the sink with no good way forward.
Each operation on numbers is now rewritten as a call that uses `big.Rat`. Two `int`s are still compared directly.
A number that is compared with a number in quotes makes the row a misfit, since only the user knows whether `"017"` is 17.

`TestWhereComparesANumberExactlyOrRefusesTheRow` covers each case.
