"""Runs SQL in DuckDB, and prints the last statement's rows with tabs between the columns."""

import sys

import duckdb

result = duckdb.connect().execute(sys.argv[1])
while rows := result.fetchmany(10_000):
    sys.stdout.writelines("\t".join(map(str, row)) + "\n" for row in rows)
