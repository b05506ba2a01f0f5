"""The warehouse's nightly job: load all that is new into Parquet, then report from DuckDB.

The first run takes a snapshot. Each later one goes on from the last manifest.

    pip install duckdb
    python examples/warehouse/load.py ./warehouse
"""

import os
import subprocess
import sys
from datetime import datetime, timezone

import duckdb

directory = sys.argv[1]
now = datetime.now(timezone.utc).isoformat()
subprocess.run(["rangefeed", "sink", "parquet", "--name", "warehouse", "--to", directory, "--until", now], check=True)

os.chdir(directory)
report = duckdb.execute("""
    SET VARIABLE files = (SELECT list(f.path) FROM (SELECT unnest(files) AS f
        FROM read_json('manifests/*/*.json', columns = {files: 'STRUCT(path TEXT)[]'})));

    WITH latest AS (FROM read_parquet(getvariable('files')) QUALIFY ts = max(ts) OVER (PARTITION BY key, key_bytes))
    SELECT split_part(key, '/', 1) AS kind, count(*) FROM latest WHERE op <> 'delete' GROUP BY kind ORDER BY kind
""")
for kind, count in report.fetchall():
    print(f"{kind}\t{count}")
