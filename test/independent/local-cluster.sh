# Sourced by the run-*.sh scripts with their arguments: NEW_OUTPUT_DIRECTORY [BASE_PORT].
# It builds the programs, and defines the functions that control numbered servers on this machine.
mkdir "$1"
output_directory=$(realpath "$1") base_port=${2:-9000}
cd "$(dirname "$0")"
CGO_ENABLED=0 go build -o "$output_directory/bin/" . ../../cmd/poolstore

generate_secret() { od -An -N16 -tx1 /dev/urandom | tr -d ' '; }
POOLSTORE_SECRET_KEY=$(generate_secret) POOLSTORE_CLUSTER_SECRET=$(generate_secret)
export PATH=$output_directory/bin:$PATH POOLSTORE_ACCESS_KEY=INDEPENDENTCHECK POOLSTORE_SECRET_KEY POOLSTORE_CLUSTER_SECRET
export POOLSTORE_TIER_ACCESS_KEY=$POOLSTORE_ACCESS_KEY POOLSTORE_TIER_SECRET_KEY=$POOLSTORE_SECRET_KEY AWS_EC2_METADATA_DISABLED=true
export POOLSTORE_SOURCE_ACCESS_KEY=$POOLSTORE_ACCESS_KEY POOLSTORE_SOURCE_SECRET_KEY=$POOLSTORE_SECRET_KEY
declare -p POOLSTORE_{,SOURCE_}{ACCESS,SECRET}_KEY POOLSTORE_CLUSTER_SECRET >"$output_directory/credentials.sh" # to restart a failed run's servers

# Servers 10 to 12 form a second cluster.
control_node() {
  local name=server-$1 port=$((base_port + 2 * $1)) peers=127.0.0.1:$((base_port + 1)),127.0.0.1:$((base_port + 7))
  if (($1 >= 10)); then peers=127.0.0.1:$((base_port + 21)); fi
  shift
  GOMAXPROCS=2 POOLSTORE_NAME=$name POOLSTORE_LISTEN=127.0.0.1:$port POOLSTORE_PEER_LISTEN=127.0.0.1:$((port + 1)) \
    POOLSTORE_JOIN=$peers ./node.sh "$output_directory/data/$name" "$output_directory/$name" "$@"
}
list_endpoints() { for index; do echo "http://127.0.0.1:$((base_port + 2 * index))"; done | paste -sd,; }
# Keeps the disks of a failed run.
stop_cluster() {
  local exit_status=$?
  jobs -pr | xargs -r kill
  for index in {0..12}; do control_node "$index" kill 2>/dev/null || true; control_node "$index" unmount-ssd; done
  if ((exit_status == 0)); then rm -r "$output_directory/data"; fi
}
trap stop_cluster EXIT

# Servers 0 to 8 form the pools, 9 is the spare, and 10 to 12 are the tier.
wait_until_stoppable() {
  until poolstore node check "server-$1" --endpoint "$(list_endpoints 1)" &>/dev/null; do kill -0 "$recorder_pid"; sleep 1; done
}
# Returns when versions are moving. The recorder does not stop that run until release_run.
hold_run() { independent wait --output "$output_directory" --endpoints "$(list_endpoints 1)"; }
release_run() { rm "$output_directory/hold-run"; }
# Calls control_node once the cluster can lose that server and versions are moving.
inject_fault() {
  wait_until_stoppable "$1"
  hold_run
  control_node "$1" "$2"
  release_run
  control_node "$1" "${@:3}"
}
# require_refusal EXPECTED_TEXT ARGUMENT...
require_refusal() {
  local output
  if output=$(poolstore "${@:2}" --endpoint "$(list_endpoints 1)" 2>&1 </dev/null) || [[ $output != *"$1"* ]]; then
    echo "poolstore ${*:2}: expected a refusal with '$1', got: $output" >&2
    return 1
  fi
}
wait_for_log() { until grep -qs "$1" "$output_directory/record.log"; do kill -0 "$recorder_pid"; sleep 0.2; done; }
end_phase() { touch "$output_directory/end-phase-$1"; wait_for_log "phase $(($1 + 1)):"; }

start_scenario() {
  for index in {0..12}; do control_node "$index" start; done
  sleep 3
  poolstore cluster init --nodes 3 --endpoint "$(list_endpoints 10)" >/dev/null
  independent record --output "$output_directory" --endpoints "$(list_endpoints {0..8})" --duration 10m --rate 400 --preload 4000 --prefixes 60 \
    --spares server-9 --tier "$(list_endpoints 10)" \
    --pool server-0,server-1,server-2 --pool server-3,server-4,server-5 --pool server-6,server-7,server-8 2>"$output_directory/record.log" &
  recorder_pid=$!
  wait_for_log 'preload finished'
}
# Takes the servers of pool-2 and pool-3, except server 4. Each of required_faults must have hit a move in every phase.
finish_scenario() {
  touch "$output_directory/end-phase-3"
  wait $recorder_pid || tail -n 3 "$output_directory/record.log"

  # The audit runs without the retired pool and without one node of pool-2.
  for index in 0 1 2 4; do control_node $index kill; done
  independent audit --output "$output_directory" --endpoints "$(list_endpoints "$@")"
  control_node 4 start sleep=3
  independent scrub --output "$output_directory" --endpoints "$(list_endpoints "$@")"
  local exit_status=0
  independent check --output "$output_directory" --faults "${required_faults:-}" --require-available-sets="${requires_available_sets:-false}" || exit_status=$?
  independent audit-tier --output "$output_directory" --endpoints "$(list_endpoints "$@")" --tier "$(list_endpoints 10)"
  return $exit_status
}
