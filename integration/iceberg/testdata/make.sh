#!/usr/bin/env bash
# Usage: make.sh BINARY NAME
# Has a released binary fill the namespace NAME in two partitions, and packs its files as NAME.zip. It uses the default ports.
# Each table has 90 rows that come to 140 at the tag january, and 80 that come to 150 at the end.
set -euo pipefail
rangefeed=$(realpath "$1") name=$2 here=$(realpath "$(dirname "$0")") work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -r "$work"' EXIT
cd "$work"

export AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=testers-secret AWS_REGION=us-east-1
s3=http://127.0.0.1:8333 catalog=http://127.0.0.1:8181
call() { curl -fs --aws-sigv4 "aws:amz:$AWS_REGION:$1" -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY "${@:2}"; }
get() { call s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }

"$here/../../../.cache/integration/seaweedfs-old/bin/weed" server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=32 -s3 2>>log &
"$rangefeed" control --data control --listen 127.0.0.1:7400 2>>log &
"$rangefeed" capture --data capture --listen 127.0.0.1:7500 2>>log &
for i in 1 2 3; do "$rangefeed" store --data store$i --listen 127.0.0.1:760$i 2>>log & done
until "$rangefeed" status --json 2>>log | jq -e '.ready and .captures[0].up' >>log; do sleep 0.2; done
until call s3tables -H 'X-Amz-Target: S3Tables.CreateTableBucket' -H 'Content-Type: application/x-amz-json-1.1' -d '{"name":"lake"}' $s3/ >>log; do sleep 0.2; done

# write FIRST LAST [AMOUNT] deletes those rows if it is given no amount. Every other key of mixed and opaque is not UTF-8.
write() {
	local args=() ends=('' '\xff')
	for i in $(seq "$1" "$2"); do
		for key in "invoice/$i" {mixed,opaque}/"$i${ends[i % 2]}"; do
			args+=("$(printf %b "$key" | base64)" ${3:+"$(echo -n "{\"amount\":$3}" | base64)"})
		done
	done
	"$rangefeed" kv "$([ $# = 3 ] && echo put || echo delete)" --base64 "${args[@]}" >>log
}
sink() {
	for i in 0 1; do
		"$rangefeed" sink iceberg --name lake --namespace "$name" --tables "$here/tables.yaml" --partition $i/2 --until "$("$rangefeed" status --json | jq -r .now)" \
			--catalog $catalog --catalog-prefix lake --catalog-sigv4 s3 --s3-endpoint $s3 2>>log
	done
}
write 1 100 1 && sink
write 1 40 5 && sink
write 1 50 2 && write 91 100 && sink
for table in invoices mixed opaque; do
	url=$catalog/v1/lake/namespaces/$name/tables/$table
	id=$(call s3tables "$url" | grep -oP '"current-snapshot-id":\K[0-9]+')
	call s3tables "$url" -d '{"updates":[{"action":"set-snapshot-ref","type":"tag","ref-name":"january","snapshot-id":'"$id"'}]}' >>log
done
write 1 20 3 && write 81 90 && sink

# Of the metadata files, only each table's last is kept, and current.txt names those.
mkdir files && cd files
for table in invoices mixed opaque lake_progress; do call s3tables "$catalog/v1/lake/namespaces/$name/tables/$table" | jq -r '."metadata-location"'; done >current.txt
get "$s3/lake?list-type=2" | grep -oP '<Key>\K[^<]+' | while read -r key; do
	[[ $key = *.metadata.json ]] && ! grep -q "$key" current.txt || get "$s3/lake/$key" --create-dirs -o "$key"
done
python3 -m zipfile -c "$here/$name.zip" current.txt "$name"
