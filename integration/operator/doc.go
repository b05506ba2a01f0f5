// Package operator tests what operators look through against the real tools:
// the web page in Chromium, and the alerts and dashboard in Prometheus.
package operator
