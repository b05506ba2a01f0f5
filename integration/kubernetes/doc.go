// Package kubernetes tests the Helm chart, against a real API server and with local processes in place of pods.
package kubernetes
