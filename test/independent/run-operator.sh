#!/usr/bin/env bash
# Runs the independent check with an operator's interventions and mistakes: a pause and a closed window while a node is down,
# commands that must be refused, a missing catalog-dir, and a pool whose SSDs are all restored from a copy.
#
#   run-operator.sh NEW_OUTPUT_DIRECTORY [BASE_PORT]
set -euo pipefail
source "$(dirname "$0")/local-cluster.sh"

pause_run() { independent pause --output "$output_directory" --endpoints "$(list_endpoints {0..8})"; }
control_pool_2() { for index in 3 4 5; do control_node "$index" "$@"; done; }

start_scenario
inject_fault 6 kill
pause_run
control_node 6 hide-ssd refuse-start=catalog-dir unhide-ssd start
wait_until_stoppable 7
require_refusal --yes node evict server-7
require_refusal --force node evict server-7 --yes
require_refusal leader cluster recover control --yes
require_refusal leader cluster recover 1 --yes
control_pool_2 kill
control_pool_2 snapshot
control_pool_2 start
end_phase 1
sleep 40
inject_fault 3 kill
for index in 4 5; do control_node $index kill; done
control_pool_2 swap-ssd start degraded=old-ssd
sleep 15
poolstore status --endpoint "$(list_endpoints 1)" >"$output_directory/old-ssds.txt" || true
grep -q 'original SSDs' "$output_directory/old-ssds.txt" || { echo 'status does not ask for the original SSDs; see old-ssds.txt' >&2; exit 1; }
control_pool_2 kill
control_pool_2 swap-ssd start
end_phase 2
inject_fault 0 kill
pause_run
control_node 0 start sleep=10
inject_fault 0 kill
for index in {1..8}; do control_node "$index" kill; done
for index in {0..8}; do control_node "$index" start; done
wait_until_stoppable 0
sleep 12
finish_scenario 3 5 6 7 8
