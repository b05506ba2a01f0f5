"""The warehouse's nightly job: load all that is new into Parquet, then report from DuckDB.

The first run takes a snapshot. Each later one goes on from the last manifest.

    pip install duckdb
    python examples/warehouse/load.py ./warehouse
"""

import os
import subprocess
import sys
from pathlib import Path

import duckdb

directory = sys.argv[1]
subprocess.run(["rangefeed", "sink", "parquet", "--name", "warehouse", "--to", directory, "--until", "-1ms"], check=True)

macros = Path(__file__).with_name("macros.sql").read_text()
os.chdir(directory)
duckdb.execute(macros)
report = duckdb.execute("SELECT split_part(key, '/', 1) AS kind, count(*) FROM state('warehouse') GROUP BY kind ORDER BY kind")
for kind, count in report.fetchall():
    print(f"{kind}\t{count}")
