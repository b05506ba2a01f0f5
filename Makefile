# The binary is static, except on macOS, where a dependency of TiKV's client (gosigar) needs cgo.
export CGO_ENABLED := $(if $(filter darwin,$(shell go env GOOS)),1,0)

TOOLS := $(CURDIR)/bin/tools

.PHONY: build demo quick test-in-process test-some-seeds test-race test test-integration test-asleep test-awake test-faults test-outside-then-heavy test-more-seeds test-tutorial test-heavy test-overload test-hungry test-hungry-faults test-surge fuzz mutants compare lint proto

build:
	go build -o bin/rangefeed ./cmd/rangefeed

demo: build
	bin/rangefeed demo

# These packages start clusters, wait on real time, or run thousands of seeds. Every other package is in the quick tier, so a new one is too.
SLOW := client client/kv cmd/rangefeed docs integration.* \
	$(addprefix internal/,backup/importer capture capture/serve control control/oracle control/quorum node store store/tikv) \
	$(addprefix internal/lab/,bench cluster conformance demo fault hostile oddreaders released sim streamtest surge verify)
IN_PROCESS = $(shell go list ./... | grep -vx $(patsubst %,-e 'github.com/rangefeed/rangefeed/%',$(SLOW)))

# What to run before each merge.
quick:
	$(MAKE) -j3 lint test-in-process test-some-seeds
	$(MAKE) demo

test-in-process:
	@go test -timeout 30m $(IN_PROCESS)

# The simulation's first seeds. Each core takes a thirty-second of what "make test" runs.
per-core = $(shell echo $$(($(1) * $$(nproc) / 32)))
test-some-seeds:
	go test -timeout 30m ./internal/lab/sim -seeds $(call per-core,2000) -pebble-seeds $(call per-core,200) \
		-churn-seeds $(call per-core,200) -swap-seeds $(call per-core,100) -large-seeds $(call per-core,100) -plaintext-seeds $(call per-core,250)

# The race detector needs cgo, and so a C compiler. The packages that take longest start first.
test-race:
	@CGO_ENABLED=1 go test -race -timeout 60m $(addprefix ./internal/store/,engine replica push) $(IN_PROCESS)

test:
	go test -timeout 30m ./...

# This test sleeps for eleven minutes, so it runs beside the others.
SLEEPER := ^TestOneWrongClockChangesNothingAfterALongPause$$
# These judge real time while they fill some cores, so they run after the crowded stages.
HUNGRY := ^TestANewLeaderIsNotHeldByLocksFromBelowTheHorizon$$|^TestLargeRollbacksOfNothingDoNotHoldTheCheckpoint$$|^TestTheTriesOfAnUpdateDoNotGrowWithTheBurstThatItIsIn$$|^TestLocksThatTheHorizonOvertakesDoNotStopTheCheckpoint$$|^TestLosersThatNoLongerWantTheKeyDoNotGiveUpInLine$$|^TestTheJavaExampleWritesAndReadsWithCertificates$$
HUNGRY_FAULTS := ^TestPromisesHold$$/^hostile_writers$$

test-integration:
	integration/fetch.sh
	$(MAKE) -j2 test-asleep test-awake
	$(MAKE) test-overload

test-asleep:
	go test -tags integration -timeout 45m -run '$(SLEEPER)' ./internal/lab/hostile

# The fault runs take their time however many cores they have, so they run beside all the rest.
test-awake:
	$(MAKE) -k -j4 test-faults test-outside-then-heavy

test-faults:
	go test -tags integration -timeout 45m -skip '$(HUNGRY_FAULTS)' ./integration/faults

# The outside systems fill the cores, and some heavy tests judge time. Each package runs a cluster
# for every core, so all packages at once would stall the disk, and take 40 GB of it.
test-outside-then-heavy:
	go test -tags integration -p 3 -timeout 45m -skip '$(HUNGRY)' $$(go list -tags integration ./integration/... | grep -v '/faults$$'); \
		outside=$$?; $(MAKE) -k test-heavy test-more-seeds test-tutorial && exit $$outside

test-tutorial:
	go test -tags integration -run Tutorial ./docs

test-heavy:
	integration/heavy.sh '$(SLEEPER)|$(HUNGRY)'

# "make test" has the first 250. The simulation has a clock of its own, so it can give way to other tests.
test-more-seeds:
	nice go test -timeout 30m ./internal/lab/sim -run '^TestOddSeedsInPlaintext$$' -seed 251 -plaintext-seeds 750

# These need the cores to themselves.
test-overload:
	$(MAKE) -k -j1 test-hungry test-hungry-faults test-surge

test-hungry:
	go test -tags integration -p 1 -run '$(HUNGRY)' ./internal/lab/hostile ./integration/writers

test-hungry-faults:
	go test -tags integration -run '$(HUNGRY_FAULTS)' ./integration/faults

test-surge:
	go test -tags overload -timeout 30m -v ./internal/lab/surge

# Runs each fuzz test for FUZZTIME. FUZZ=Frame runs only those with that in their names.
FUZZTIME ?= 1m
fuzz:
	@failed=; for found in $$(grep -roE --include='*_test.go' '^func Fuzz\w+' client internal proto | sed 's/func //' | grep '$(FUZZ)'); do \
		echo "== $$found"; \
		go test "./$$(dirname $$found)" -run '^$$' -fuzz "^$${found#*:}$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 2s || failed="$$failed $$found"; \
	done; test -z "$$failed" || { echo "failed:$$failed"; exit 1; }

# Rangefeed beside MongoDB, etcd, PostgreSQL and Kafka. See docs/comparison.md.
MONGODB ?= 7.0.34
compare: build .cache/mongodb-$(MONGODB)/bin/mongos
	integration/fetch.sh peers
	cd compare && go test . && go build -o ../bin/compare . && go build -o ../bin/etcd go.etcd.io/etcd/server/v3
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
