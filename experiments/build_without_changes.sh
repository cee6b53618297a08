#!/usr/bin/env bash
# Builds bin/before: poolstore without raw socket calls, the write pause and the pools of small buffers.
set -e
copy=$(mktemp -d) output=$PWD/bin/before
cp -r cmd internal deploy go.mod go.sum "$copy"
cd "$copy"
rm internal/socket/conn_linux.go
sed -i '/^\/\/go:build/d' internal/socket/conn_other.go
sed -i 's/minBackloggedCalls = 24/minBackloggedCalls = 1 << 30/' internal/rpc/write_pause.go
sed -i 's/minPooledBytes = 1 << 10/minPooledBytes = 16 << 10/' internal/rpc/buffer.go
go build -o "$output" ./cmd/poolstore
rm -r "$copy"
