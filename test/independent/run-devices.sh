#!/usr/bin/env bash
# Runs the independent check with a small filesystem as each node's SSD, so that the journals stay half
# full. It kills nodes in that state, and combines a frozen, a full and a lost SSD in one pool.
#
#   run-devices.sh NEW_OUTPUT_DIRECTORY [BASE_PORT]
#
# It needs root, loop devices and mkfs.ext4.
set -euo pipefail
source "$(dirname "$0")/local-cluster.sh"

# combine_faults FROZEN FULL LOST. Only one SSD loses data, so freeing space must suffice to recover.
combine_faults() {
  inject_fault "$1" freeze-ssd sleep=3
  control_node "$2" kill fill-ssd start degraded=full-ssd sleep=8 kill
  control_node "$3" kill empty-ssd
  control_node "$1" kill start
  control_node "$2" fill-ssd start degraded=full-ssd
  # The empty SSD is a fault until the full one lets the set copy its catalog.
  control_node "$3" start degraded=empty-ssd sleep=8
  control_node "$2" release-ssd
  wait_until_stoppable "$1"
  for index in "$2" "$3"; do control_node "$index" outage=; done
}

for index in {0..8}; do control_node "$index" mount-ssd=512M; done
start_scenario
inject_fault 3 kill sleep=45 start
combine_faults 5 4 3
end_phase 1
inject_fault 0 kill sleep=45 start
end_phase 2
combine_faults 6 7 8
finish_scenario 3 5 6 7 8
