#!/bin/bash
# Runs the tests that need minutes or gigabytes. They lie beside the code that
# they test, in files with the build tag "integration". The argument, if any,
# is a pattern of tests to leave out.
set -euo pipefail
cd "$(dirname "$0")/.."
mapfile -t files < <(grep -rlE --include='*_test.go' '^//go:build.*\bintegration\b' client cmd internal | sort)
names=$(sed -nE 's/^func (Test\w+)\(.*/\1/p' "${files[@]}")
mapfile -t packages < <(dirname "${files[@]/#/./}" | sort -u | grep -v /sim$)
test=(go test -tags integration -timeout 45m -skip "${1:-^$}")
only() { echo "^($(paste -sd'|'))\$"; }

# The simulation fills the cores. It has a clock of its own, so it can give way to the tests that judge real time.
nice "${test[@]}" -run "$(only <<<"$names")" ./internal/lab/sim &

# Many of these tests wait far more than they work, but cannot share a process: they pin it to cores, or
# use up its files. So they are dealt out to several runs, one for every ten cores.
runs=$(($(nproc) < 10 ? 1 : $(nproc) / 10))
failed=0
for run in $(seq $runs); do
  sed -n "$run~${runs}p" <<<"$names" | only
done | xargs -P $runs -I{} "${test[@]}" -run {} "${packages[@]}" || failed=1
wait $! || failed=1
exit $failed
