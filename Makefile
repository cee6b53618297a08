GO_TOOL := go tool -modfile=tools/go.mod

.PHONY: build test test-race test-clients test-upgrade test-install test-independent simulate test-mutations fuzz format-fixture lint dist image clean

build:
	. deploy/build-version.sh && CGO_ENABLED=0 go build -trimpath -ldflags "$$linker_flags" -o bin/ ./cmd/...

# gotestsum ends with the tests that were skipped, and their reasons.
test:
	CGO_ENABLED=0 $(GO_TOOL) gotestsum --format pkgname --format-hide-empty-pkg -- -timeout 30m ./...

# The race detector needs a C compiler. In Go 1.26 it crashes in synctest bubbles that
# run on several processors (go.dev/issue/78156).
test-race:
	GOMAXPROCS=1 go test -p $(JOBS) -race -short -timeout 30m ./internal/...

# Needs the programs in docs/reference/s3-compatibility.md#clients on PATH.
test-clients:
	CGO_ENABLED=0 go test -tags clients -count 1 -timeout 30m ./test/clients
	CGO_ENABLED=0 go test -tags clients -count 1 ./test/features -run MinIO

# Builds the earlier releases from the repository's history, and upgrades a cluster from each.
test-upgrade:
	CGO_ENABLED=0 go test -tags released -count 1 -timeout 30m -parallel 4 ./test/upgrade

# Tests the image, the Helm chart, the Ansible role and the Prometheus configuration, in namespaces of their own.
# Needs root, and the programs in docs/internals/testing.md#installation on PATH.
test-install: dist
	$(MAKE) image
	CGO_ENABLED=0 go test -tags install -count 1 -timeout 30m ./test/install \
		-exec 'unshare --net --mount --pid --fork --kill-child --mount-proc'

# Checks the history of 13 local servers under faults, on 26 ports from BASE_PORT. A failed run keeps its directory.
BASE_PORT ?= 19000
test-independent:
	directory=$$(mktemp -d) && echo "output in $$directory" && \
		test/independent/run-local.sh "$$directory/run" $(BASE_PORT) && rm -r "$$directory"

# Simulates SEEDS seeds, each in a single-threaded process, in which a seed repeats exactly.
# The power loss with full journals runs the first two thirds of them, and the other scenarios the first fifth.
FIRST_SEED ?= 1
SEEDS ?= 300
JOBS ?= $(shell getconf _NPROCESSORS_ONLN)
simulate:
	go test -count 1 ./internal/simulation -run TestBuildReplayable -build-replayable $(CURDIR)/bin/simulation.test
	seq $(FIRST_SEED) $$(($(FIRST_SEED) + $(SEEDS) - 1)) | GOMAXPROCS=1 xargs -n 1 -P $(JOBS) \
		bin/simulation.test -test.run TestSeeds -test.timeout 5m -seeds 1 -first-seed
	seq $(FIRST_SEED) $$(($(FIRST_SEED) + ($(SEEDS) - 1) / 5)) | GOMAXPROCS=1 xargs -n 1 -P $(JOBS) \
		bin/simulation.test -test.run 'TestMovesByPosition|TestSettingsChanges|TestSettingsDeltas|TestPolicyChanges|TestEvents|TestSecondSite|TestEncryptionKeys|TestRestoredPool|TestLostSSDs|TestAbandonedPool|AfterFullReplicas|WithFullJournals' -test.skip PowerLossWithFullJournals -test.timeout 5m -seeds 1 -first-seed
	seq $(FIRST_SEED) $$(($(FIRST_SEED) + ($(SEEDS) - 1) * 2 / 3)) | GOMAXPROCS=1 xargs -n 1 -P $(JOBS) \
		bin/simulation.test -test.run PowerLossWithFullJournals -test.timeout 5m -seeds 1 -first-seed

# Shows that the simulation's checkers, and the unit tests of each check that guards a removal, catch broken builds.
test-mutations:
	go test -count 1 -v -timeout 30m ./internal/simulation -run 'BrokenBuilds|DisabledGuard' -mutations

# Runs every fuzz target for FUZZ_TIME. Go fuzzes one target at a time.
FUZZ_TIME ?= 30s
fuzz:
	grep -r -o --include '*_test.go' '^func Fuzz[A-Za-z0-9]*' internal | while IFS=': ' read -r file _ target; do \
		echo "$$target"; go test "./$${file%/*}" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x || exit; \
	done

# Writes the drives of a small cluster to a test fixture, which later versions must open.
FIXTURE_NAME ?= $(error name the release, as in: make format-fixture FIXTURE_NAME=0.1.0)
format-fixture:
	go test -count 1 ./test/features -run 'TestWrite.*FormatFixture' -format-fixture $(FIXTURE_NAME)
	go test -count 1 ./test/features -run FormatFixtures

lint:
	go mod tidy -diff
	$(GO_TOOL) golangci-lint run

# Static archives and Debian packages for amd64 and arm64, in dist/.
dist:
	deploy/build-dist.sh

# An OCI image layout for amd64 and arm64, in dist/image. Needs no Docker engine.
image:
	. deploy/build-version.sh && go run -C tools ./image -source $(CURDIR) -output $(CURDIR)/dist/image \
		-version "$$version" -commit "$$commit" -ldflags "-w $$linker_flags"

clean:
	rm -rf bin dist
