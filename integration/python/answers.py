"""Runs SQL in DuckDB, and then each further argument as a query. Prints a line of JSON for each: its rows, or its error."""

import json
import sys

import duckdb

db = duckdb.connect(config={"threads": 1})
db.execute("SET enable_progress_bar = false")
unready = None
try:
    db.execute(sys.argv[1])
except duckdb.Error as e:
    unready = str(e)
for query in sys.argv[2:]:
    try:
        print(json.dumps({"error": unready} if unready else {"rows": db.execute(query).fetchall()}))
    except duckdb.Error as e:
        print(json.dumps({"error": str(e)}))
