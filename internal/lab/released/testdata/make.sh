#!/usr/bin/env bash
# Usage: make.sh BINARY ARCHIVE
# Runs a small cluster with a released binary, stops it, and packs it with what that binary answered.
set -euo pipefail
rangefeed=$(realpath "$1") archive=$(realpath "$2") work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -r "$work"' EXIT
cd "$work"

# The clocks are five years behind, so that the cluster has been stopped for long wherever it is opened.
echo "{\"ClockOffset\": $((-5 * 365 * 86400))000000000}" >clock.json
# The directories remember these addresses, on which no test listens.
host=127.74.0.1
export RANGEFEED_TEST_FAULT_FILE=$work/clock.json RANGEFEED_CONTROL=$host:17400 RANGEFEED_CAPTURE=$host:17500

start() {
	"$rangefeed" control --data control1 --listen "$RANGEFEED_CONTROL" 2>>log &
	control=$!
	"$rangefeed" capture --data capture1 --listen "$RANGEFEED_CAPTURE" 2>>log &
	nodes=($!)
	for i in 1 2 3; do
		"$rangefeed" store --data store$i --listen $host:1760$i 2>>log &
		nodes+=($!)
	done
	until "$rangefeed" status --json 2>>log | jq -e '.ready and .captures[0].up' >>log; do sleep 0.2; done
}
# One store crashes, so that it has a log to replay.
stop() {
	kill -9 "${nodes[3]}"
	kill "${nodes[@]:0:3}"
	wait "${nodes[@]:0:3}"
	kill $control
	wait $control
}
now() { "$rangefeed" status --json | jq -r .now; }
write() { "$rangefeed" kv put invoice/1 "$1" invoice/4 "$1" invoice/5 "$1" invoice/8 "$1"; }

start
now >began
"$rangefeed" consumer ack audit "$(cat began)"
"$rangefeed" range split invoice/3 invoice/6
write "$(seq -s , 1000)"
write due
# These fill a memtable, so that the stores have tables as well as a log.
filler=$(printf '%0100000d' 0)
for i in $(seq 180); do "$rangefeed" kv put filler/$i "$filler"; done
stop
rm -r store1 # Its successor gets its data from snapshots.
start
"$rangefeed" kv delete invoice/4
"$rangefeed" kv put invoice/empty ""
"$rangefeed" tail --json --prefix invoice/ --from "$(cat began)" --until "$(now)" --consumer billing >read.ndjson
"$rangefeed" sink parquet --name warehouse --to warehouse --prefix invoice/ --from "$(cat began)" --until "$(now)"
write paid
"$rangefeed" tail --json --prefix invoice/ --from "$(cat began)" --until "$(now)" >feed.ndjson
"$rangefeed" kv scan invoice/ >rows
"$rangefeed" status --json >status.json
"$rangefeed" audit --json --from "$(cat began)" --until "$(jq -r .now status.json)" >audit.json
stop
tar --owner 0 --group 0 -czf "$archive" control1 capture1 store? warehouse began read.ndjson feed.ndjson rows status.json audit.json
