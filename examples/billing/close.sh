#!/bin/bash
# Closes one period in PostgreSQL, with amended and cancelled invoices, and
# compares billing's totals with the store's.
#
#   examples/billing/close.sh postgres://localhost/billing [SECONDS]
#
# It needs rangefeed and psql on the path, a cluster with no invoices yet, and an
# empty database. The period is ten seconds unless you give 3600, and wait for the hour.
set -euo pipefail
url=$1 seconds=${2:-10} here=$(dirname "$0")
put() { rangefeed kv put "$@" >/dev/null; }
rfc3339() { date --utc --date "@$1" +%FT%TZ; }
sink() { rangefeed sink postgres --name billing --url "$url" --tables "$here/tables.yaml" --history --period "${seconds}s" --log-level warn "$@"; }

# These were billed in some earlier period, and reach the tables with the snapshot.
put invoice/1 '{"carrier":"acme","amount":1450.00}' load/1 '{"status":"delivered"}'
put invoice/2 '{"carrier":"bolt","amount":980.10}' load/2 '{"status":"delivered"}'
put invoice/3 '{"carrier":"acme","amount":300.00}' load/3 '{"status":"delivered"}'
sink --until "$(rfc3339 $(($(date +%s) + 1)))"
sleep $((seconds - $(date +%s) % seconds))

put invoice/4 '{"carrier":"acme","amount":200.20}' load/4 '{"status":"delivered"}' # New,
put invoice/4 '{"carrier":"acme","amount":210.20}'                                 # and amended at once.
put invoice/1 '{"carrier":"acme","amount":1500.00}'                                # An old one is amended,
put invoice/3 '{"carrier":"bolt","amount":300.00}'                                 # one moves to another carrier,
rangefeed kv delete invoice/2 >/dev/null                                           # and one is cancelled.

end=$(rfc3339 $(($(date +%s) / seconds * seconds + seconds)))
sink --until "$end"
put invoice/4 '{"carrier":"acme","amount":9999.00}' # This belongs to the next period, and must not show.
sink --until "$(rfc3339 $(($(date +%s) + 1)))"

query() { psql "$url" --no-psqlrc --no-align --tuples-only --field-separator ' ' --set ON_ERROR_STOP=1 --set "end=$end" "$@"; }
echo "to bill for the period that ends at $end:"
query --file "$here/invoice.sql"

ours=$(query <<<"SELECT carrier, sum(amount) FROM invoices_as_of(:'end') GROUP BY carrier ORDER BY carrier")
theirs=$(rangefeed tail --snapshot --prefix invoice/ --from "$end" --until "$end" --json --log-level warn 2>/dev/null |
  sed -nE 's/.*"carrier\\":\\"([a-z]+).*"amount\\":([0-9]+)\.([0-9]{2}).*/\1 \2\3/p' |
  awk '{cents[$1] += $2} END {for (c in cents) printf "%s %d.%02d\n", c, cents[c] / 100, cents[c] % 100}' | sort)
printf 'invoiced in all by then:\n%s\n' "$ours"
if [ "$ours" != "$theirs" ]; then
  printf 'but the store has:\n%s\n' "$theirs" >&2
  exit 1
fi
echo "the store has the same totals"
