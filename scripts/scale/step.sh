#!/usr/bin/env bash
# Runs one host's part of one step of the main job on many machines.
#
#   step.sh PLAN HOST STEP
#
# PLAN is a shell file like example.plan, and HOST is this machine's name in it.
# Run each step on all hosts at once; a host with no part in it exits with 0.
# docs/internals/benchmarking.md describes the steps.
set -euo pipefail

fail() { echo "step.sh: $*" >&2; exit 2; }
[[ $# == 3 ]] || fail "usage: step.sh PLAN HOST STEP"
host=$2 step=$3
CATALOG_DIRECTORY='' TRAFFIC_FLAGS=() LOAD_FLAGS=() PHASE_FLAGS=() WATCH_FLAGS=()
set -a
# shellcheck source=scripts/scale/example.plan
source <(tr -d '\r' <"$1")
set +a
: "${POOLSTORE_CLUSTER_SECRET:?}" "${POOLSTORE_ACCESS_KEY:?}" "${POOLSTORE_SECRET_KEY:?}"
((SET_SIZE <= ${#SERVER_HOSTS[@]})) || fail "SET_SIZE=$SET_SIZE exceeds the ${#SERVER_HOSTS[@]} server hosts"
[[ " ${SERVER_HOSTS[*]} ${CLIENT_HOSTS[*]} ${TIER_HOSTS[*]} " == *" $host "* ]] || fail "host $host is not in the plan"
PATH=$BIN_DIRECTORY:$PATH
mkdir -p "$DATA_DIRECTORY" "$RESULT_DIRECTORY"

# Node N belongs to pool N / POOL_NODES + 1 and runs on host N modulo the host
# count, so with POOL_NODES hosts or more, no two nodes of a pool share a machine.
get_host() { echo "${SERVER_HOSTS[$1 % ${#SERVER_HOSTS[@]}]}"; }
get_port() { echo $((BASE_PORT + 2 * ($1 / ${#SERVER_HOSTS[@]}))); }

# list_addresses FIRST_POOL LAST_POOL PORT_OFFSET [STRIDE]; offset 0 is S3, and 1 is node-to-node.
list_addresses() {
  local node count=${#SERVER_HOSTS[@]}
  for ((node = ($1 - 1) * POOL_NODES; node < $2 * POOL_NODES; node += ${4:-1})); do
    echo "${SERVER_HOSTS[node % count]}:$((BASE_PORT + 2 * (node / count) + $3))"
  done
}

# list_pool_urls FIRST_POOL LAST_POOL names one node of each pool.
list_pool_urls() { list_addresses "$1" "$2" 0 "$POOL_NODES" | sed 's|^|http://|' | paste -sd,; }

list_leader_addresses() {
  local node
  for node in $(poolstore status --json | sed -n 's/.*"leader": "node-\([0-9]*\)".*/\1/p'); do
    echo "$(get_host "$node"):$(get_port "$node")"
  done
}

# write_endpoints FIRST_POOL LAST_POOL replaces the file that this client's poolbench follows.
write_endpoints() {
  if [[ -n $CLIENT_ENDPOINTS ]]; then
    echo "$CLIENT_ENDPOINTS"
  elif [[ $AVOID_LEADERS == true ]]; then
    list_addresses "$1" "$2" 0 | grep -vxFf <(list_leader_addresses)
  else
    list_addresses "$1" "$2" 0
  fi >"$endpoint_file.new"
  mv "$endpoint_file.new" "$endpoint_file"
}

is_running() { [[ -f $RESULT_DIRECTORY/$1.pid ]] && ! flock --nonblock "$RESULT_DIRECTORY/$1.pid" true; }

# start_process NAME COMMAND...; the process holds a lock on its PID file while it runs.
start_process() {
  local path=$RESULT_DIRECTORY/$1
  is_running "$1" && return
  setsid flock --no-fork "$path.pid" "${@:2}" >>"$path.log" 2>&1 </dev/null &
  echo $! >"$path.pid"
}

# stop_process NAME SIGNAL
stop_process() {
  is_running "$1" || return 0
  kill "-$2" "$(<"$RESULT_DIRECTORY/$1.pid")"
  flock "$RESULT_DIRECTORY/$1.pid" true
}

# start_server NAME PORT JOIN DRIVE_COUNT
start_server() {
  start_process "$1" poolstore server --name "$1" --drives "$(seq -s, -f "$DATA_DIRECTORY/$1/%g" "$4")" --join "$3" \
    --listen "$LISTEN_HOST:$2" --peer-listen "$LISTEN_HOST:$(($2 + 1))" --advertise-host "$host" \
    ${CATALOG_DIRECTORY:+--catalog-dir "$CATALOG_DIRECTORY/$1"} "${SERVER_FLAGS[@]}"
}

start_node() { start_server "node-$1" "$(get_port "$1")" "$(list_addresses 1 2 1 $(((POOL_NODES + 1) / 2)) | paste -sd,)" "$DRIVES"; }
kill_node() { stop_process "node-$1" KILL; }

print_endpoint() { echo "$host:$(get_port "$1")"; }

start_watch() {
  local endpoints
  mapfile -t endpoints < <(for_local_nodes 1 $((POOLS + 1)) print_endpoint)
  start_process watch poolbench watch "${endpoints[@]}" --disk "$DATA_DIRECTORY" --output "$RESULT_DIRECTORY/watch.json.gz" "${WATCH_FLAGS[@]}"
}

print_node_usage() {
  is_running "node-$1" || return 0
  local process
  process=/proc/$(<"$RESULT_DIRECTORY/node-$1.pid")
  echo "$(date +%s) node-$1 $(awk -v ticks="$(getconf CLK_TCK)" '{print "cpu_seconds", ($14 + $15) / ticks}' "$process/stat")" \
    "$(awk '/^Vm(HWM|RSS)/ {printf "%s %d MiB ", $1, $2 / 1024}' "$process/status")"
}

# for_local_nodes FIRST_POOL LAST_POOL FUNCTION
for_local_nodes() {
  local node
  for ((node = ($1 - 1) * POOL_NODES; node < $2 * POOL_NODES; node++)); do
    if [[ ${SERVER_HOSTS[node % ${#SERVER_HOSTS[@]}]} == "$host" ]]; then "$3" "$node"; fi
  done
}

run_server_step() {
  case $step in
  start) for_local_nodes 1 "$POOLS" start_node ;;
  start-new) for_local_nodes $((POOLS + 1)) $((POOLS + 1)) start_node ;;
  stop-retired) for_local_nodes 1 1 kill_node ;;
  usage) for_local_nodes 1 $((POOLS + 1)) print_node_usage | tee -a "$RESULT_DIRECTORY/usage.txt" ;;
  watch) start_watch ;;
  stop-watch) stop_process watch TERM ;;
  stop) stop_process watch TERM && for_local_nodes 1 $((POOLS + 1)) kill_node ;;
  esac
}

run_tier_step() {
  case $step in
  start) POOLSTORE_CLUSTER_SECRET=tier-$POOLSTORE_CLUSTER_SECRET start_server "tier-$1" "$BASE_PORT" "${TIER_HOSTS[0]}:$((BASE_PORT + 1))" 3 ;; # One 2+1 set per host.
  stop) stop_process "tier-$1" KILL ;;
  esac
}

# create_pool NUMBER COMMAND...
create_pool() {
  local addresses
  mapfile -t addresses < <(list_addresses "$1" "$1" 1)
  POOLSTORE_ENDPOINT=http://$(get_host 0):$BASE_PORT poolstore "${@:2}" --name "pool-$1" \
    --nodes "$POOL_NODES" --set-size "$SET_SIZE" --parity "$PARITY" "${addresses[@]}"
}

create_tier() {
  local url=http://${TIER_HOSTS[0]}:$BASE_PORT
  POOLSTORE_ENDPOINT=$url POOLSTORE_CLUSTER_SECRET=tier-$POOLSTORE_CLUSTER_SECRET poolstore cluster init --nodes ${#TIER_HOSTS[@]} --set-size 3
  poolbench load --endpoint "$url" --bucket cold --versions 0 --record "$DATA_DIRECTORY/tier-record" >/dev/null
  POOLSTORE_TIER_ACCESS_KEY=$POOLSTORE_ACCESS_KEY POOLSTORE_TIER_SECRET_KEY=$POOLSTORE_SECRET_KEY poolstore tier add COLD --url "${TIER_URL:-$url}" --bucket cold
}

run_operator_step() {
  case $step in
  init)
    create_pool 1 cluster init
    for ((pool = 2; pool <= POOLS; pool++)); do create_pool "$pool" pool add; done
    ((POOLS == 1)) || poolstore rebalance start --wait # Nothing moves, but all pools then share the writes.
    ((${#TIER_HOSTS[@]} == 0)) || create_tier
    poolbench load --versions 0 --record "$DATA_DIRECTORY/record" --workload "$WORKLOAD" "${tier_flags[@]}" >/dev/null
    ;;
  transition) poolstore lifecycle scan ;;
  add-pool) create_pool $((POOLS + 1)) pool add ;;
  rebalance) poolbench phase rebalance --output "$RESULT_DIRECTORY/rebalance.json.gz" "${PHASE_FLAGS[@]}" ;;
  decommission)
    POOLSTORE_ENDPOINT=$(list_pool_urls 2 $((POOLS + 1))) \
      poolbench phase decommission pool-1 --output "$RESULT_DIRECTORY/decommission.json.gz" "${PHASE_FLAGS[@]}"
    ;;
  status) poolstore status ;;
  esac
}

# start_profiles CLIENT_INDEX fetches this client's share of the profiles. On a server, starting curl would delay a capped disk's reads.
start_profiles() {
  local node
  for ((node = $1; node < (POOLS + 1) * POOL_NODES; node += ${#CLIENT_HOSTS[@]})); do
    start_process "profile-$node" curl --silent --show-error --fail --output "$RESULT_DIRECTORY/node-$node-$(date +%s).pprof" \
      --config <(echo "user = $POOLSTORE_ACCESS_KEY:$POOLSTORE_SECRET_KEY") \
      "http://$(get_host "$node"):$(get_port "$node")/_poolstore/debug/pprof/profile?seconds=10"
  done
}

run_client_step() {
  local endpoint_file=$RESULT_DIRECTORY/endpoints.txt output=$RESULT_DIRECTORY/$step-$1.json.gz
  local flags=(--record "$DATA_DIRECTORY/record" --shard "$1" --connections "$CONNECTIONS" --endpoint-file "$endpoint_file")
  case $step in
  load | snapshot | traffic) write_endpoints 1 "$POOLS" ;;&
  route-to-new) write_endpoints 1 $((POOLS + 1)) ;;
  route-from-retired | audit) write_endpoints 2 $((POOLS + 1)) && sleep 2 ;;& # Requests in flight finish meanwhile.
  load)
    poolbench load "${flags[@]}" --output "$output" \
      --workload "$WORKLOAD" --versions $(((VERSIONS - 1) / ${#CLIENT_HOSTS[@]} + 1)) "${tier_flags[@]}" "${LOAD_FLAGS[@]}"
    ;;
  profile) start_profiles "$1" ;;
  snapshot) poolbench snapshot "${flags[@]}" ;;
  traffic)
    start_process traffic poolbench run "${flags[@]}" --output "$output" \
      --workload "$WORKLOAD" --rate $(((RATE - 1) / ${#CLIENT_HOSTS[@]} + 1)) --duration 24h --least-connections "${TRAFFIC_FLAGS[@]}"
    ;;
  stop-traffic) stop_process traffic TERM && tail -n 20 "$RESULT_DIRECTORY/traffic.log" ;;
  audit) poolbench audit "${flags[@]}" --output "$output" --sample 0.05 ;;
  stop) stop_process traffic TERM ;;
  esac
}

steps="start init load transition snapshot watch traffic start-new add-pool route-to-new rebalance decommission route-from-retired stop-retired stop-traffic stop-watch audit status usage profile stop"
[[ " $steps " == *" $step "* ]] || fail "unknown step $step, expected one of: $steps"
tier_flags=()
((${#TIER_HOSTS[@]} == 0)) || tier_flags=(--tier COLD)
POOLSTORE_ENDPOINT=$(list_pool_urls $((POOLS > 1 ? 2 : 1)) "$POOLS")
export POOLSTORE_ENDPOINT

run_server_step
for index in "${!TIER_HOSTS[@]}"; do
  if [[ ${TIER_HOSTS[index]} == "$host" ]]; then run_tier_step "$index"; fi
done
if [[ ${CLIENT_HOSTS[0]} == "$host" ]]; then run_operator_step; fi
for index in "${!CLIENT_HOSTS[@]}"; do
  if [[ ${CLIENT_HOSTS[index]} == "$host" ]]; then run_client_step "$index"; fi
done
