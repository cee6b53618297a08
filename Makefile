GO_TOOL := go tool -modfile=tools/go.mod

.PHONY: build test test-race test-clients fuzz lint dist clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test:
	CGO_ENABLED=0 go test -timeout 30m ./...

# The race detector needs a C compiler.
test-race:
	go test -race -short -timeout 30m ./internal/...

# Needs aws, rclone, mc and a python3 with boto3 on PATH.
test-clients:
	CGO_ENABLED=0 go test -tags clients -count 1 -timeout 30m ./test/clients

# Runs every fuzz target for FUZZ_TIME. Go fuzzes one target at a time.
FUZZ_TIME ?= 30s
fuzz:
	grep -r -o --include '*_test.go' '^func Fuzz[A-Za-z0-9]*' internal | while IFS=': ' read -r file _ target; do \
		echo "$$target"; go test "./$${file%/*}" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x || exit; \
	done

lint:
	go mod tidy -diff
	$(GO_TOOL) golangci-lint run

# Static archives and Debian packages for amd64 and arm64, in dist/.
dist:
	deploy/build-dist.sh

clean:
	rm -rf bin dist
