"""Runs each line of the input as Spark SQL against a REST catalog, and answers with one line of JSON: the rows as text, or an error."""

import glob
import json
import os
import sys

from pyspark.sql import SparkSession

jars, catalog, prefix, s3, *java_options = sys.argv[1:]
settings: dict[str, str] = {
    "spark.driver.extraClassPath": ":".join(glob.glob(f"{jars}/*.jar")),
    "spark.driver.extraJavaOptions": " ".join(java_options),
    "spark.driver.host": "127.0.0.1",
    "spark.ui.enabled": "false",
    "spark.sql.shuffle.partitions": "1",
    "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.defaultCatalog": "lake",
    "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.lake.type": "rest",
    "spark.sql.catalog.lake.uri": catalog,
    "spark.sql.catalog.lake.prefix": prefix,
    "spark.sql.catalog.lake.cache-enabled": "false",
    "spark.sql.catalog.lake.rest.auth.type": "sigv4",
    "spark.sql.catalog.lake.rest.signing-name": "s3",
    "spark.sql.catalog.lake.rest-metrics-reporting-enabled": "false",
    "spark.sql.catalog.lake.s3.endpoint": s3,
    "spark.sql.catalog.lake.s3.path-style-access": "true",
}
answers = os.fdopen(os.dup(1), "w")
os.dup2(2, 1)  # Java prints some of its warnings to the standard output.
spark = SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()
for statement in sys.stdin:
    try:
        answer = ["|".join(map(str, row)) for row in spark.sql(statement).collect()]
    except Exception as error:
        answer = [f"error: {error}"[:3000]]
    print(json.dumps(answer), file=answers, flush=True)
