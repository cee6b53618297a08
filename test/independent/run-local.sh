#!/usr/bin/env bash
# Runs the independent check on local processes (three 2+1 pools, a spare, and a second cluster as the tier) in about three minutes.
#
#   run-local.sh NEW_OUTPUT_DIRECTORY [BASE_PORT [OLD_POOLSTORE]]
#
# With the executable OLD_POOLSTORE, the cluster starts on that release and is upgraded during the first move.
set -euo pipefail
old_executable=${3:+$(realpath "$3")}
source "$(dirname "$0")/local-cluster.sh"

# Servers 0 to 8 form the pools, 9 is the spare, and 10 to 12 are the tier.
# Calls control_node once the cluster can lose that server and versions are moving.
inject_fault() {
  until poolstore node check "server-$1" --endpoint "$(list_endpoints 1)" &>/dev/null; do kill -0 "$recorder_pid"; sleep 1; done
  independent wait --output "$output_directory" --endpoints "$(list_endpoints 1)"
  control_node "$@"
}
wait_for_log() { until grep -qs "$1" "$output_directory/record.log"; do kill -0 "$recorder_pid"; sleep 0.2; done; }
end_phase() { touch "$output_directory/end-phase-$1"; wait_for_log "phase $(($1 + 1)):"; }

executable=$output_directory/bin/poolstore
if [[ $old_executable ]]; then mv "$executable" "$executable.new"; cp "$old_executable" "$executable"; fi
for index in {0..12}; do control_node "$index" start; done
sleep 3
poolstore cluster init --nodes 3 --endpoint "$(list_endpoints 10)" >/dev/null
independent record --output "$output_directory" --endpoints "$(list_endpoints {0..8})" --duration 10m --rate 400 --preload 4000 --prefixes 60 \
  --spares server-9 --tier "$(list_endpoints 10)" \
  --pool server-0,server-1,server-2 --pool server-3,server-4,server-5 --pool server-6,server-7,server-8 2>"$output_directory/record.log" &
recorder_pid=$!
wait_for_log 'preload finished'
if [[ $old_executable ]]; then
  inject_fault 0 kill
  for index in {1..12}; do control_node "$index" kill; done
  mv "$executable.new" "$executable"
  for index in {0..12}; do control_node "$index" outage=upgrade start; done
fi
inject_fault 3 pause snapshot sleep=13 start
inject_fault 0 pause snapshot sleep=3 start
inject_fault 6 kill empty-disk sleep=2 start
sleep 12
inject_fault 3 kill old-disk sleep=2 start
inject_fault 0 kill old-ssd sleep=2 start
end_phase 1
inject_fault 5 kill empty-ssd sleep=2 start
inject_fault 8 kill
POOLSTORE_NAME=server-8 ./node.sh "$output_directory/data" "$output_directory" outage=destroy
sleep 25
end_phase 2
inject_fault 0 kill sleep=8 start
inject_fault 7 kill empty-drives sleep=2 start
sleep 12
touch "$output_directory/end-phase-3"
wait $recorder_pid || tail -n 3 "$output_directory/record.log"

# The audit runs without the retired pool and without one node of pool-2.
for index in 0 1 2 4; do control_node $index kill; done
independent audit --output "$output_directory" --endpoints "$(list_endpoints 3 5 6 7 9)"
control_node 4 start sleep=3
independent scrub --output "$output_directory" --endpoints "$(list_endpoints 3 5 6 7 9)"
independent check --output "$output_directory"
