GO_TOOL := go tool -modfile=tools/go.mod

.PHONY: build test test-race lint dist clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

test:
	CGO_ENABLED=0 go test -timeout 30m ./...

# The race detector needs a C compiler.
test-race:
	go test -race -short -timeout 30m ./internal/...

lint:
	go mod tidy -diff
	$(GO_TOOL) golangci-lint run

# Static archives and Debian packages for amd64 and arm64, in dist/.
dist:
	deploy/build-dist.sh

clean:
	rm -rf bin dist
