#!/bin/bash
# make.sh RANGEFEED URL NAME has an earlier release load two rows into OpenSearch, and prints that index as the tests read it.
# It needs an empty cluster of that release, where its commands look by default.
set -euo pipefail
rangefeed=$1 url=$2 name=$3
file=$(mktemp)
trap 'rm "$file"' EXIT
echo "tables: {$name: {prefix: $name/, columns: {origin: text, at: timestamp}}}" >"$file"
"$rangefeed" kv put "$name/1" '{"origin":"Fresno","pallets":"8","at":"2027-01-01T04:00:00Z"}' \
  "$name/2" '{"origin":"Reno","pallets":"10","at":"2027-01-01T04:00:00.0009Z"}' >/dev/null
sleep 1
"$rangefeed" sink opensearch --url "$url" --name byhand --tables "$file" --from -500ms --snapshot --until -100ms
curl -fs "$url/$name-storage/_refresh" >/dev/null
echo '{"index":'
curl -fs "$url/$name-storage?flat_settings=true" | jq -c '.[] | .settings |= with_entries(select(.key | test("^index.(query|mapping)")))'
echo ',"documents":'
curl -fs "$url/$name-storage/_search?filter_path=hits.hits._id,hits.hits._source"
echo '}'
