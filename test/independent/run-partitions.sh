#!/usr/bin/env bash
# Runs the independent check while nftables drops packets between the nodes, and between them and the tier.
# A cut link is not logged as an outage, so it excuses no failed request.
#
#   run-partitions.sh NEW_OUTPUT_DIRECTORY [BASE_PORT]
#
# It needs root, nft, ip, setpriv and unshare. Its rules exist only in a network namespace of its own.
set -euo pipefail
if [[ ${IS_IN_NETWORK_NAMESPACE:-} != true ]]; then IS_IN_NETWORK_NAMESPACE=true exec unshare --net "$0" "$@"; fi
ip link set lo up
source "$(dirname "$0")/local-cluster.sh"

# All servers have one address, so the rules tell them apart by their group IDs.
first_group_id=5000
export SERVER_EXECUTABLE=$output_directory/bin/start-server
cat >"$SERVER_EXECUTABLE" <<END
#!/bin/sh
exec setpriv --regid \$(($first_group_id + \${POOLSTORE_NAME#server-})) --clear-groups poolstore "\$@"
END
chmod +x "$SERVER_EXECUTABLE"
# A packet that is dropped on output would give its sender an error, so it is marked there and dropped on input.
nft 'add table ip faults
  add chain ip faults output { type filter hook output priority 0; }
  add chain ip faults input { type filter hook input priority 0; }
  add rule ip faults input meta mark 1 drop'

drop_packets() { nft add rule ip faults output meta skgid $((first_group_id + $1)) tcp dport "$2" counter meta mark set 1; }
# cut_connections FROM TO... leaves the connections that the others open to FROM.
cut_connections() { local index; for index in "${@:2}"; do drop_packets "$1" $((base_port + 2 * index + 1)); done; }
cut_links() { local index; for index in "${@:2}"; do cut_connections "$1" "$index"; cut_connections "$index" "$1"; done; }
cut_tier() { local index; for index; do drop_packets "$index" $((base_port + 20)); done; }
heal_network() {
  [[ $(nft list chain ip faults output) =~ packets\ [1-9] ]] || { echo "no rule of the partition has dropped a packet" >&2; exit 1; }
  nft flush chain ip faults output
}

# inject_partition NODE OUTAGE_ACTION COMMAND...: the command's rules last 8 s, from a time when versions are moving.
inject_partition() {
  wait_until_stoppable "$1"
  hold_run
  "${@:3}"
  if [[ $2 ]]; then control_node "$1" "$2"; fi
  release_run
  sleep 8
  if [[ $2 ]]; then control_node "$1" outage=; fi
  heal_network
}
# inject_partitions FIRST SECOND THIRD takes the nodes of one pool.
inject_partitions() {
  inject_partition "$1" '' cut_links "$1" "$2"
  inject_partition "$2" outage=partition cut_links "$2" {0..8}
  inject_partition "$3" degraded=one-way-partition cut_connections "$3" {0..8}
  # Any node can need the tier for a read.
  for index in {0..8}; do control_node "$index" degraded=tier-partition; done
  cut_tier "$@"
  sleep 4
  control_node "$1" kill sleep=2 start degraded=tier-partition
  heal_network
  for index in {0..8}; do control_node "$index" outage=; done
}

required_faults=partition
start_scenario
inject_partitions 6 7 8
end_phase 1
inject_partitions 3 4 5
end_phase 2
inject_partitions 0 1 2
sleep 10
finish_scenario 3 5 6 7 8
