#!/bin/bash
# Times writers against three stores with 30 ranges, from a checkout in which `make build` has run:
#   time.sh "python write 64 100" "java update 64 100" "http id 64 20000"
# PYTHON needs grpclib, and JARS is the class path of the Java module.
here=$(dirname "$0") dir=$(mktemp -d) rf=${RF:-bin/rangefeed} control=127.0.0.1:7400
trap 'kill $(jobs -p); wait; rm -r "$dir"' EXIT
$rf control --data "$dir/c" --listen $control 2>/dev/null &
for i in 1 2 3; do $rf store --data "$dir/s$i" --listen 127.0.0.1:760$i --rack r$i --control $control 2>/dev/null & done
$rf capture --data "$dir/f" --listen 127.0.0.1:7500 --control $control 2>/dev/null &
capture=$!
until $rf range split --scatter $(seq -f 'k/%07.0f' 333333 333333 9700000) >/dev/null 2>&1; do sleep 0.3; done
sleep 2
for row; do
	set -- $row
	case $1 in
	python) PYTHONPATH=${SOURCE:-.}/python ${PYTHON:-python3} "$here/writer.py" $control "${@:2}" ;;
	java) java -cp "$JARS" "$here/Writer.java" $control "${@:2}" 2>&1 | grep -v SLF4J ;;
	http) python3 "$here/gateway.py" $capture "${@:2}" ;;
	esac
done
