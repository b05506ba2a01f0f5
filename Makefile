# The binary is static, except on macOS, where a dependency of TiKV's client (gosigar) needs cgo.
export CGO_ENABLED := $(if $(filter darwin,$(shell go env GOOS)),1,0)

TOOLS := $(CURDIR)/bin/tools

.PHONY: build demo quick test test-race test-integration test-costs test-build fuzz mutants compare compare-build lint proto

build:
	go build -o bin/rangefeed ./cmd/rangefeed

demo: build
	bin/rangefeed demo

# The scheduler gives each test its cores. It has the suites unit, integration and race, and its
# rules.go says which tests need more than that. See docs/testing.md.
SUITES ?= unit
SCHEDULE = go run ./internal/lab/schedule -suites $(SUITES) $(ARGS)

test:
	$(if $(findstring integration,$(SUITES)),integration/fetch.sh)
	$(SCHEDULE)

test-integration:
	$(MAKE) test SUITES=integration

# The race detector needs cgo, and so a C compiler.
test-race:
	$(MAKE) test SUITES=race

# Run this on a quiet machine, after adding or changing long tests.
test-costs:
	$(MAKE) test SUITES=unit,integration,race ARGS=-record

test-build:
	$(SCHEDULE) -build

# What to run before each merge.
quick:
	$(MAKE) -j2 lint test ARGS=-quick
	$(MAKE) demo

# Runs each fuzz test for FUZZTIME. FUZZ=Frame runs only those with that in their names.
FUZZTIME ?= 1m
fuzz:
	@failed=; for found in $$(grep -roE --include='*_test.go' '^func Fuzz\w+' client internal proto | sed 's/func //' | grep '$(FUZZ)'); do \
		echo "== $$found"; \
		go test "./$$(dirname $$found)" -run '^$$' -fuzz "^$${found#*:}$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 2s || failed="$$failed $$found"; \
	done; test -z "$$failed" || { echo "failed:$$failed"; exit 1; }

# Rangefeed beside MongoDB, etcd, PostgreSQL and Kafka. See docs/comparison.md.
MONGODB ?= 7.0.34
compare-build: build .cache/mongodb-$(MONGODB)/bin/mongos
	cd compare && go test . && go build -o ../bin/compare . && go build -o ../bin/etcd go.etcd.io/etcd/server/v3

compare: compare-build
	integration/fetch.sh peers
	bin/compare -mongo-bin .cache/mongodb-$(MONGODB)/bin $(ARGS)

.cache/mongodb-%/bin/mongos:
	micromamba create --yes --quiet --channel conda-forge --prefix $(CURDIR)/.cache/mongodb-$* mongodb=$*

# Plants bugs one at a time, and fails if the tests miss one.
mutants:
	go run ./internal/lab/mutants

# The linters include gofmt and go vet.
lint: $(TOOLS)/golangci-lint
	$(TOOLS)/golangci-lint run ./...
	cd compare && $(TOOLS)/golangci-lint run ./...

$(TOOLS)/golangci-lint:
	GOBIN=$(TOOLS) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# The generated code is committed, so only a change to proto/ needs this.
proto: $(TOOLS)/buf
	cd proto && $(TOOLS)/buf generate

$(TOOLS)/buf:
	GOBIN=$(TOOLS) go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(TOOLS) go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.5.1
	GOBIN=$(TOOLS) go install github.com/bufbuild/buf/cmd/buf@v1.75.0
