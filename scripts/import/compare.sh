#!/usr/bin/env bash
# Measures poolstore import against rclone, and against the source's own rate of reads, on one machine.
# Usage: scripts/import/compare.sh minio|poolstore WORKLOAD VERSIONS [SECONDS]
# It needs `make build`, and jq, rclone and minio on PATH. rclone runs for at most SECONDS.
set -euo pipefail
kind=$1 workload=$2 version_count=$3 seconds=${4:-10}
base_port=${BASE_PORT:-9000} connections=${CONNECTIONS:-256}
bin=$(cd "$(dirname "$0")/../../bin" && pwd)
directory=$(mktemp -d)
export PATH=$bin:$PATH AWS_EC2_METADATA_DISABLED=true
minio_pid=

clean_up() {
  [ -z "$minio_pid" ] || kill "$minio_pid"
  for cluster in source target; do
    [ ! -d "$directory/$cluster" ] || poolstore dev down --dir "$directory/$cluster" >/dev/null
  done
  rm -rf "$directory"
}
trap clean_up EXIT

# Prints the busy and the total CPU time of the machine.
count_cpu_ticks() { awk '/^cpu / { busy = $2 + $3 + $4 + $7 + $8; print busy, busy + $5 + $6 }' /proc/stat; }

start_cluster() {
  poolstore dev up --dir "$directory/$1" --pools 1 --base-port "$2" >/dev/null
  eval "$(poolstore dev env --dir "$directory/$1")"
}

if [ "$kind" = minio ]; then
  export POOLSTORE_ENDPOINT=http://127.0.0.1:$base_port POOLSTORE_ACCESS_KEY=source-user POOLSTORE_SECRET_KEY=source-secret
  MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CI_CD=1 MINIO_STORAGE_CLASS_STANDARD=EC:2 \
    MINIO_ROOT_USER=$POOLSTORE_ACCESS_KEY MINIO_ROOT_PASSWORD=$POOLSTORE_SECRET_KEY \
    minio server --quiet --address "127.0.0.1:$base_port" "$directory/minio/drive{1...6}" >"$directory/minio.log" 2>&1 &
  minio_pid=$!
  until curl -fs "$POOLSTORE_ENDPOINT/minio/health/cluster"; do sleep 0.2; done
else
  start_cluster source "$base_port"
fi
# MinIO adds no marker to an absent key, which poolbench counts as an error.
poolbench load --record "$directory/record" --seed 1 --workload "$workload" --versions "$version_count" --connections 1024 2>&1 | grep "^load" || true
echo "The source's own limit:"
poolbench run --record "$directory/record" --mix get-version=1 --rate 0 --connections "$connections" --duration 3s 2>/dev/null | grep -i '^ *get'

source_urls=$POOLSTORE_ENDPOINT
export POOLSTORE_SOURCE_ACCESS_KEY=$POOLSTORE_ACCESS_KEY POOLSTORE_SOURCE_SECRET_KEY=$POOLSTORE_SECRET_KEY
start_cluster target $((base_port + 100))
for pass in "first pass" "unchanged pass"; do
  ticks=($(count_cpu_ticks))
  poolstore import start poolbench --url "$source_urls" --connections "$connections" --wait --json 2>/dev/null | jq -r --arg pass "$pass" \
    '"import, \($pass): \(.versions_per_second | round) versions/s, \(.bytes_per_second / 1e6 | round) MB/s, \(.elapsed_seconds) s"'
  count_cpu_ticks | awk -v busy="${ticks[0]}" -v all="${ticks[1]}" '{ print "  machine busy: " int(100 * ($1 - busy) / ($2 - all)) "%" }'
done
for pid in $(jq '.nodes[].pid' "$directory/target/cluster.json"); do grep VmHWM "/proc/$pid/status"; done |
  sort -k2 -n | awk 'END { print "peak memory of a node: " int($2 / 1024) " MiB" }'

# rclone gets its fastest settings: it reads nothing back, and stores old versions under other names.
export RCLONE_CONFIG=/dev/null RCLONE_CONFIG_SOURCE_VERSIONS=true
export RCLONE_CONFIG_{SOURCE,TARGET}_{TYPE=s3,PROVIDER=Minio}
export RCLONE_CONFIG_SOURCE_{ENDPOINT=${source_urls%%,*},ACCESS_KEY_ID=$POOLSTORE_SOURCE_ACCESS_KEY,SECRET_ACCESS_KEY=$POOLSTORE_SOURCE_SECRET_KEY}
export RCLONE_CONFIG_TARGET_{ENDPOINT=${POOLSTORE_ENDPOINT%%,*},ACCESS_KEY_ID=$POOLSTORE_ACCESS_KEY,SECRET_ACCESS_KEY=$POOLSTORE_SECRET_KEY}
rclone mkdir target:rclone
rclone copy source:poolbench target:rclone --transfers "${RCLONE_TRANSFERS:-256}" --checkers 64 --no-check-dest --s3-no-head \
  --s3-no-head-object --s3-no-check-bucket --use-server-modtime --max-duration "${seconds}s" --use-json-log --stats 1h -v \
  2>"$directory/rclone.log" || true
jq -rs 'map(.stats | values) | last | "rclone: \(.transfers / .elapsedTime | round) versions/s, \(.bytes / .elapsedTime / 1e6 | round) MB/s, \(.elapsedTime) s"' \
  "$directory/rclone.log"
