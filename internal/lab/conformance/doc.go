// Package conformance tests docs/api.md, docs/reading.md and docs/openapi.yaml, sentence by
// sentence, against clusters of real processes.
//
// The tests are outsiders. They write with TiKV's client, read with net/http and
// the binary's verbs, and compute digests for themselves. Every reply that any
// of them gets is also checked against the OpenAPI file.
package conformance
