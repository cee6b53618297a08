#!/usr/bin/env bash
# Runs the independent check on local processes (three 2+1 pools, a spare, and a second cluster as the tier) in about three minutes.
#
#   run-local.sh NEW_OUTPUT_DIRECTORY [BASE_PORT [OLD_POOLSTORE]]
#
# With the executable OLD_POOLSTORE, the cluster starts on that release and is upgraded during the first move.
set -euo pipefail
old_executable=${3:+$(realpath "$3")}
source "$(dirname "$0")/local-cluster.sh"

required_faults=kill
if [[ ! $old_executable ]]; then requires_available_sets=true; fi # `node check` precedes every fault
executable=$output_directory/bin/poolstore
if [[ $old_executable ]]; then mv "$executable" "$executable.new"; cp "$old_executable" "$executable"; fi
start_scenario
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
finish_scenario 3 5 6 7 9
