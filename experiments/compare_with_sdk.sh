#!/usr/bin/env bash
# Runs sdkload on one cluster for each variant, all at the same time. Each variant differs from the first in one part.
export AWS_EC2_METADATA_DISABLED=true GOMAXPROCS=8
bin=${BIN:-bin} port=16000
run_variant() { port=$((port + 50)); env $2 $bin/sdkload -binary $bin/poolstore -base-port $port "${@:3}" "$1" & }
run_variant base "NOPOLL=1 NORAW=1"
run_variant nofast "NOPOLL=1 NORAW=1 NOFAST=1"
run_variant nogov "NOPOLL=1 NORAW=1 NOGOV=1"
run_variant raw "NOPOLL=1"
run_variant poll "NORAW=1"
wait
run_variant large "NOPOLL=1 NORAW=1" -size $((16 << 20)) -rate 8 -duration 4s
run_variant large-linkname "NOPOLL=1 NORAW=1 LINKNAME=1" -size $((16 << 20)) -rate 8 -duration 4s
wait
