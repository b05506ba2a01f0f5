#!/bin/bash
# Runs the tests that need minutes or gigabytes. They lie beside the code that
# they test, in files with the build tag "integration". The argument, if any,
# is a pattern of tests to leave out.
set -euo pipefail
cd "$(dirname "$0")/.."
mapfile -t files < <(grep -rlE --include='*_test.go' '^//go:build.*\bintegration\b' client cmd internal)
names=$(sed -nE 's/^func (Test\w+)\(.*/\1/p' "${files[@]}" | paste -sd'|')
mapfile -t packages < <(dirname "${files[@]/#/./}" | sort -u)
go test -tags integration -timeout 45m -run "^($names)\$" -skip "${1:-^$}" "${packages[@]}"
