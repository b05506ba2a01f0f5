// Package iceberg has the tests in which Spark and ClickHouse read what the Iceberg sink has written through a real catalog.
package iceberg
