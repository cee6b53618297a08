#!/usr/bin/env bash
# Imports four buckets from MinIO, which must be on PATH, while clients change them and nodes are killed.
# It then decommissions the pool that received them, has a node rebuilt, tiers some versions, and compares the two stores.
#
#   run-import.sh NEW_OUTPUT_DIRECTORY [BASE_PORT]
set -euo pipefail
source "$(dirname "$0")/local-cluster.sh"

source_address=127.0.0.1:$((base_port + 30))
MINIO_ROOT_USER=$POOLSTORE_ACCESS_KEY MINIO_ROOT_PASSWORD=$POOLSTORE_SECRET_KEY MINIO_BROWSER=off MINIO_UPDATE=off GOMAXPROCS=4 \
  minio server --address "$source_address" "$output_directory/data/minio" &>"$output_directory/minio.log" &
source_pid=$!
for index in {0..5}; do control_node "$index" start; done
sleep 3
POOLSTORE_ENDPOINT=$(list_endpoints {0..5})
export POOLSTORE_ENDPOINT
poolstore cluster init server-{0..2} >/dev/null
flags=(--output "$output_directory" --source "http://$source_address" --source-drives "$output_directory/data/minio")
independent fill "${flags[@]}"
poolstore migration throttle 6MiB/s >/dev/null # so that the first pass lasts through the faults
independent import "${flags[@]}" --endpoints "$(list_endpoints 0 1 2)" 2>"$output_directory/import.log" &
import_pid=$!
for index in 0 1 2 0 1 2; do
  sleep 3
  control_node $index kill sleep=2 start
done
for index in 0 1 2; do control_node $index kill; done
for index in 0 1 2; do control_node $index start; done
sleep 3
kill -STOP $source_pid
sleep 12
kill -CONT $source_pid
poolstore migration throttle max >/dev/null
for index in 0 1 2; do control_node $index sleep=3 kill sleep=1 start; done
sleep 5
touch "$output_directory/end-import"
wait $import_pid

poolstore pool add server-{3..5} >/dev/null
poolstore decommission start pool-1 --wait >/dev/null
poolstore migration report pool-1
for index in 0 1 2; do control_node $index kill; done
control_node 3 kill empty-disk start sleep=3
until poolstore node check server-4 &>/dev/null; do sleep 1; done
control_node 4 kill # so that the reads need the rebuilt shards
independent compare "${flags[@]}" --change --tier "http://$source_address" --endpoints "$(list_endpoints 3 5)"
