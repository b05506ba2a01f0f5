// Package released tests that this build opens what released builds have stored.
//
// Each archive in testdata holds a stopped cluster, a Parquet sink's destination, and what
// the release itself answered about them. Never remake one. Add one for each release with testdata/make.sh.
package released
