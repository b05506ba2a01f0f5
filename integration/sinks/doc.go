// Package sinks tests the sinks' features against real destinations, each of which is read back by its own client.
// Its tests need the tag integration.
package sinks
