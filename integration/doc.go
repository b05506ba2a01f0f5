// Package integration tests Rangefeed against real outside systems and clients:
// PostgreSQL, OpenSearch, Kafka, DuckDB, a fake of S3, and the stock TiKV
// clients. Run it with `make test-integration`, which fetches them first.
package integration
