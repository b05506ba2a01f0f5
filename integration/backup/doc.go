// Package backup tests online backups, their log and restores, by running the binary's verbs on clusters of real processes.
// Only the tests that use S3 need the tag integration.
package backup
