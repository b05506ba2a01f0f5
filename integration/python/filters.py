"""Filters Parquet files in an engine that skips pages and row groups by their statistics.

The arguments are the engine and a directory. Standard input has a filter on each line. It prints those that
find other rows than the same expression does when it is computed for every row, and then how many found any.
"""

import glob
import os
import sys

engine, directory = sys.argv[1:]
filters = sys.stdin.read().splitlines()

if engine == "spark":
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    from pyspark.sql import SparkSession

    spark = SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false").config("spark.ui.showConsoleProgress", "false").getOrCreate()
    spark.read.option("recursiveFileLookup", "true").parquet(directory).createOrReplaceTempView("t")

    def ask(query):
        return [tuple(row) for row in spark.sql(query).collect()]
else:
    import datafusion

    context = datafusion.SessionContext()
    paths = glob.glob(directory + "/**/*.parquet", recursive=True)
    for i, path in enumerate(paths):
        context.register_parquet(f"f{i}", path)
    context.sql("CREATE VIEW t AS " + " UNION ALL ".join(f"SELECT * FROM f{i}" for i in range(len(paths))))

    def ask(query):
        return list(zip(*context.sql(query).to_pydict().values()))

unfiltered = ask("SELECT " + ", ".join(f"count(CASE WHEN {f} THEN 1 END) AS c{i}" for i, f in enumerate(filters)) + " FROM t")[0]
for i, got in ask(" UNION ALL ".join(f"SELECT {i} AS i, count(*) AS n FROM t WHERE {f}" for i, f in enumerate(filters))):
    if got != unfiltered[i]:
        print(f"{filters[i]} finds {got} of {unfiltered[i]} rows")
print(sum(n > 0 for n in unfiltered), "of", len(filters))
