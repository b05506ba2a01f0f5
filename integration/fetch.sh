#!/bin/bash
# Fetches the outside systems and clients that the integration tests run, into
# .cache/integration. Each is fetched again only when its recipe changes.
# With the argument "peers" it fetches only what compare/ runs. The rest needs micromamba.
set -euo pipefail
cd "$(dirname "$0")"
cache=$(cd .. && pwd)/.cache/integration
mkdir -p "$cache"

# once NAME RECIPE... runs fetch_NAME into a fresh directory, unless it has
# already succeeded with that function and these recipe files.
once() {
  local name=$1 stamp
  shift
  stamp=$({ declare -f jars conda "fetch_$name" && cat /dev/null "$@"; } | sha256sum)
  [ "$(cat "$cache/$name.done" 2>/dev/null)" = "$stamp" ] && return
  echo "fetching $name" >&2
  rm -rf "${cache:?}/$name"
  "fetch_$name" "$cache/$name"
  echo "$stamp" >"$cache/$name.done"
}

jars() {
  mvn --quiet --batch-mode --file "java/$(basename "$1")/pom.xml" \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory="$1"
}

fetch_kafka() { jars "$1"; }
fetch_opensearch() { jars "$1" && javac -proc:none -cp "$1/*" -d "$1" java/opensearch/Launcher.java; }
fetch_readers() { jars "$1" && javac -proc:none -cp "$1/*" -d "$1" java/readers/*.java; }
# The Java module and its example are built from copies, by the steps of examples/README.md.
fetch_java() {
  mkdir -p "$1"
  cp -r ../java "$1/module"
  cp -r ../examples/java "$1/example"
  mvn --quiet --batch-mode --file "$1/module" install
  mvn --quiet --batch-mode --file "$1/example" package org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DoutputDirectory="$1"
  cp "$1"/example/target/*.jar "$1"
}
# The Flink source is built as docs/flink.md says, and runs with only its own jar beside Flink's.
fetch_flink() {
  mkdir -p "$1"
  cp -r ../java "$1/module"
  mvn --quiet --batch-mode --file "$1/module/with-flink.xml" package
  cp "$1"/module/flink/target/rangefeed-flink-*.jar "$1"
  ln -s ../readers/Flink.class "$1"
  (cd "$1" && ln -s ../readers/*.jar .)
  javac -proc:none -cp "$1/*" -d "$1" java/flink/*.java
}
fetch_tikv() { jars "$1" && cp "$cache"/java/{rangefeed,gson,lz4}-*.jar "$1" && javac -proc:none -cp "$1/*" -d "$1" java/tikv/*.java; }
fetch_tikv-old() { fetch_tikv "$1"; }
fetch_python() { python3 -m venv "$1" && "$1/bin/pip" install --quiet --disable-pip-version-check -r python/requirements.txt; }
fetch_engines() { python3 -m venv "$1" && "$1/bin/pip" install --quiet --disable-pip-version-check -r python/engines.txt; }
fetch_avro() { python3 -m venv "$1" && "$1/bin/pip" install --quiet --disable-pip-version-check 'confluent-kafka[avro]==2.16.2'; }
fetch_iceberg() {
  python3 -m venv "$1" && "$1/bin/pip" install --quiet --disable-pip-version-check chdb==4.4.0 chdb-core==26.9.0
  for jar in iceberg-spark-runtime-4.0_2.13 iceberg-aws-bundle; do
    mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy -Dartifact="org.apache.iceberg:$jar:1.12.0" -DoutputDirectory="$1/jars"
  done
}
# Spark 3.5 with Iceberg 1.9, which misreads some tables that newer releases read rightly.
fetch_iceberg-old() {
  python3 -m venv "$1" && "$1/bin/pip" install --quiet --disable-pip-version-check pyspark==3.5.6
  for jar in iceberg-spark-runtime-3.5_2.12 iceberg-aws-bundle; do
    mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy -Dartifact="org.apache.iceberg:$jar:1.9.2" -DoutputDirectory="$1/jars"
  done
}
fetch_registry() {
  mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    -Dartifact=io.apicurio:apicurio-registry-app:2.3.1.Final:tar.gz:all -DoutputDirectory="$1"
  tar -xzf "$1"/*.tar.gz -C "$1"
}
# The release that pip installs under most versions of Python.
fetch_python-old() { "$cache/python/bin/pip" install --quiet --disable-pip-version-check --no-deps --target "$1" tikv-client==0.0.3; }
fetch_ycsb() { (cd ycsb && CGO_ENABLED=0 go build -o "$1/go-ycsb" github.com/pingcap/go-ycsb/cmd/go-ycsb); }
conda() {
  command -v micromamba >/dev/null || { echo "install micromamba first, which fetches servers from conda-forge: see https://mamba.readthedocs.io" >&2 && exit 1; }
  micromamba create --yes --quiet --channel conda-forge --prefix "$@"
}
# SeaweedFS 4.53 is built from its Go module, since conda-forge has only releases that the Iceberg sink refuses.
fetch_seaweedfs() {
  local module=github.com/seaweedfs/seaweedfs@v0.0.0-20261109003541-7506e5f91cd6
  go -C / mod download "$module"
  CGO_ENABLED=0 go -C "$(go env GOMODCACHE)/$module" build -o "$1/bin/weed" ./weed
}
fetch_seaweedfs-old() { conda "$1" seaweedfs=4.18; }
fetch_kubernetes() { conda "$1" kubernetes-helm=4.2.0 kubernetes-server=1.34.3 kubernetes-client=1.34.3 etcd=3.4.16; }

missing=()
compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || command -v initdb >/dev/null || missing+=(postgresql)
command -v javac >/dev/null || missing+=(default-jdk-headless)
command -v mvn >/dev/null || missing+=(maven)
if [ "${1:-}" != peers ]; then
  command -v chromium >/dev/null || missing+=(chromium)
  command -v kcat >/dev/null || missing+=(kcat)
  command -v promtool >/dev/null || missing+=(prometheus)
  command -v rsync >/dev/null || missing+=(rsync)
  python3 -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
fi
if [ ${#missing[@]} -gt 0 ]; then
  if [ "$(id -u)" != 0 ]; then
    echo "install these first: sudo apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}"
fi

if [ "${1:-}" = peers ]; then
  once kafka java/kafka/*
  exit
fi

once seaweedfs &
seaweedfs=$!
once seaweedfs-old
once kubernetes
once ycsb ycsb/go.mod &
ycsb=$!
once python python/requirements.txt &
python=$!
once engines python/engines.txt &
engines=$!
# One after another, because Maven does not lock its local repository.
once kafka java/kafka/*
once opensearch java/opensearch/*
once registry
once iceberg
once iceberg-old
once readers java/readers/*
module=(../java/pom.xml ../java/src/main/java/io/rangefeed/*)
once java "${module[@]}" ../examples/java/pom.xml ../examples/java/src/main/java/*
once flink java/flink/* java/readers/* "${module[@]}" ../java/{with-flink,flink/pom}.xml ../java/flink/src/main/java/io/rangefeed/flink/*
once tikv java/tikv/* "${module[@]}"
once tikv-old java/tikv-old/* java/tikv/* "${module[@]}"
wait $python
wait $engines
once python-old
once avro
wait $ycsb
wait $seaweedfs
