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
  for index in {0..12}; do control_node "$index" kill 2>/dev/null || true; done
  if ((exit_status == 0)); then rm -r "$output_directory/data"; fi
}
trap stop_cluster EXIT
