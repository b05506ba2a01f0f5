#!/bin/bash
# Runs `rangefeed bench` with the given flags, and prints the main figures of its last window on one line.
${RF:-bin/rangefeed} bench --give-up 10s "$@" 2>&1 | awk -F '  +' '
	/^checkpoint lag|^commit latency|^start to checkpoint|^offered|^(store|bench|control|capture): cores|^elections/ {
		split($1, name, /[ :,]/); figure = $NF; gsub(/ /, "", figure); printf "%s %s; ", name[1], figure
	}
	/^History|[Ee]rror|panic/ { printf "%.40s; ", $0 }
	END { print "" }'
