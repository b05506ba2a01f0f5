//go:build !integration

package docs_test

import "testing"

func startOutsideSystems(*testing.T) (env []string) { return nil }
