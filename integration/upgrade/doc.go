// Package upgrade tests that this build takes over the directories of an earlier one, which it builds from the repository's history.
package upgrade
