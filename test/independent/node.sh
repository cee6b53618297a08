#!/usr/bin/env bash
# Starts one server with two drives and a catalog directory, injects faults into it, and logs its outages for `independent check`.
#
#   node.sh DATA_DIRECTORY LOG_DIRECTORY ACTION...
#
# `poolstore` must be on PATH. POOLSTORE_NAME and the other POOLSTORE_* variables configure it.
set -euo pipefail
data_directory=$1 log_directory=$2
shift 2
drives=$data_directory/drives ssd=$data_directory/ssd snapshot=$data_directory/snapshot pid_file=$log_directory/server.pid
mkdir -p "$data_directory" "$log_directory"

log_outage() {
  printf '{"Outage":{"Node":"%s","Fault":"%s","Time":%s,"IsReachable":%s}}\n' \
    "$POOLSTORE_NAME" "$1" "$(date +%s%6N)" "${2:-false}" >>"$log_directory/outages.jsonl"
}
is_running() { [[ -f $pid_file ]] && grep -qsF "$drives" "/proc/$(<"$pid_file")/cmdline"; }
# A killed process keeps its sockets until its last thread has exited.
# A listing of /proc/PID/task can omit live threads while others exit, so this reads the thread count.
wait_for_exit() { while grep -qsE '^State:\s+[^ZX[:space:]]|^Threads:\s+([2-9]|[0-9]{2,})$' "/proc/$(<"$pid_file")/status"; do sleep 0.05; done; }
roll_back() { for directory; do rm -r "$directory"; mv "$snapshot/${directory##*/}" "$directory"; done; rm -r "$snapshot"; }
send_signal() {
  is_running || { echo "$POOLSTORE_NAME is not running" >&2; exit 1; }
  kill "-$1" "$(<"$pid_file")"
}

for action; do
  case $action in
    start) # also resumes a paused server
      log_outage ""
      if is_running; then
        send_signal CONT
      else
        POOLSTORE_LIFECYCLE_DAY=5s poolstore server --drives "$drives/1,$drives/2" --catalog-dir "$ssd" >>"$log_directory/server.log" 2>&1 &
        echo $! >"$pid_file"
      fi ;;
    kill) send_signal KILL; wait_for_exit; log_outage kill ;;
    pause) send_signal STOP; log_outage pause ;;
    snapshot) rm -rf "$snapshot"; mkdir "$snapshot"; cp -a "$drives" "$ssd" "$snapshot"; sync -f "$snapshot" ;; # of a paused or killed server
    old-disk) roll_back "$drives" "$ssd"; log_outage "$action" ;;
    old-drives) roll_back "$drives"; log_outage "$action" ;;
    old-ssd) roll_back "$ssd"; log_outage "$action" ;;
    empty-disk) rm -r "$drives" "$ssd"; log_outage "$action" ;;
    empty-drives) rm -r "$drives"; log_outage "$action" ;;
    empty-ssd) rm -r "$ssd"; mkdir "$ssd"; log_outage "$action" ;;
    outage=*) log_outage "${action#*=}" ;; # after an external fault has begun; without a name, before it ends
    degraded=*) log_outage "${action#*=}" true ;; # an external fault during which the node may answer; ends with outage=
    sleep=*) sleep "${action#*=}" ;;
    *) echo "unknown action: $action" >&2; exit 2 ;;
  esac
done
