// Package writers tests the Python and Java libraries on real clusters, under both commit protocols.
// Its tests need the tag integration.
package writers
