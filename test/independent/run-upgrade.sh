#!/usr/bin/env bash
# Runs the independent check through a rolling upgrade from OLD_POOLSTORE, a rollback, a second upgrade and
# `cluster upgrade`, all in mid-move. OLD_POOLSTORE must be a build of the last release, commit f5cd6ea.
#
#   run-upgrade.sh NEW_OUTPUT_DIRECTORY BASE_PORT OLD_POOLSTORE
set -euo pipefail
old_executable=$(realpath "$3")
source "$(dirname "$0")/local-cluster.sh"

run_with_old_release() { SERVER_EXECUTABLE=$old_executable "$@"; }
restart_nodes() { for index; do inject_fault "$index" stop start sleep=2; done; }
required_faults=stop

run_with_old_release start_scenario
restart_nodes 0 3 6 4
sleep 10
inject_fault 3 kill empty-disk sleep=2 start
run_with_old_release inject_fault 7 kill empty-disk sleep=2 start
restart_nodes 1 2 5 7 8
sleep 10
end_phase 1
run_with_old_release restart_nodes 0 3 6 1 4 7 2 5 8
sleep 10
end_phase 2
restart_nodes 0 3 6 1 4 7 2 5
require_refusal server-8 cluster upgrade
restart_nodes 8
wait_until_stoppable 7
hold_run
poolstore cluster upgrade --endpoint "$(list_endpoints 1)"
release_run
sleep 10
inject_fault 6 kill
run_with_old_release control_node 6 'refuse-start=format version'
control_node 6 start sleep=10
finish_scenario 3 5 6 7 8
