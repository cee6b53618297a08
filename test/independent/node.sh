#!/usr/bin/env bash
# Starts one server with two drives and a catalog directory, injects faults into it, and logs its outages for `independent check`.
#
#   node.sh DATA_DIRECTORY LOG_DIRECTORY ACTION...
#
# `poolstore` must be on PATH, unless SERVER_EXECUTABLE names it. POOLSTORE_NAME and the other POOLSTORE_* variables configure it.
set -euo pipefail
data_directory=$1 log_directory=$2
shift 2
drives=$data_directory/drives ssd=$data_directory/ssd snapshot=$data_directory/snapshot pid_file=$log_directory/server.pid
frozen_marker=$data_directory/ssd.frozen
server_command=("${SERVER_EXECUTABLE:-poolstore}" server --drives "$drives/1,$drives/2" --catalog-dir "$ssd")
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
# A process cannot exit while it waits for a frozen filesystem.
thaw_ssd() { if [[ -e $frozen_marker ]]; then fsfreeze --unfreeze "$ssd"; rm "$frozen_marker"; fi; }
require_mounted_ssd() { mountpoint -q "$ssd" || { echo "$ssd is no filesystem of its own; use mount-ssd first" >&2; exit 1; }; }
freeze_ssd() { require_mounted_ssd; fsfreeze --freeze "$ssd"; touch "$frozen_marker"; }
# Takes the catalogs' reserves too. The freeze commits ext4's journal, which frees their blocks. fallocate keeps what it gets.
fill_ssd() { require_mounted_ssd; rm -rf "$ssd"/catalog-*/reserve; freeze_ssd; thaw_ssd; fallocate --length 1T "$ssd/ballast" 2>/dev/null || true; }
mount_ssd() { mkdir -p "$ssd"; mkfs.ext4 -q -m 0 -b 4096 "$ssd.image" "$1" >/dev/null; mount -o loop "$ssd.image" "$ssd"; }
send_signal() {
  is_running || { echo "$POOLSTORE_NAME is not running" >&2; exit 1; }
  kill "-$1" "$(<"$pid_file")"
}
swap_ssd() { mv "$ssd" "$ssd.swapped"; mv "$snapshot/ssd" "$ssd"; mv "$ssd.swapped" "$snapshot/ssd"; }
require_refused_start() {
  local output exit_status=0
  output=$(timeout 20 "${server_command[@]}" 2>&1) || exit_status=$?
  [[ $exit_status == 1 && $output == *"$1"* ]] || { echo "$POOLSTORE_NAME: expected exit status 1 and '$1', got $exit_status: $output" >&2; exit 1; }
}

for action; do
  case $action in
    start) # also resumes a paused server
      log_outage ""
      if is_running; then
        send_signal CONT
      else
        POOLSTORE_LIFECYCLE_DAY=5s "${server_command[@]}" >>"$log_directory/server.log" 2>&1 &
        echo $! >"$pid_file"
      fi ;;
    kill) send_signal KILL; thaw_ssd; wait_for_exit; log_outage kill ;;
    stop) log_outage stop true; send_signal TERM; wait_for_exit; log_outage stop ;; # only after `node check` has allowed it
    refuse-start=*) require_refused_start "${action#*=}" ;; # the server must exit with an error that has this text
    pause) send_signal STOP; log_outage pause ;;
    snapshot) rm -rf "$snapshot"; mkdir "$snapshot"; cp -a "$drives" "$ssd" "$snapshot"; sync -f "$snapshot" ;; # of a paused or killed server
    old-disk) roll_back "$drives" "$ssd"; log_outage "$action" ;;
    old-drives) roll_back "$drives"; log_outage "$action" ;;
    old-ssd) roll_back "$ssd"; log_outage "$action" ;;
    swap-ssd) swap_ssd ;; # with the snapshot's; a second swap puts the original back
    hide-ssd) mv "$ssd" "$ssd.hidden" ;;
    unhide-ssd) mv -T "$ssd.hidden" "$ssd" ;;
    empty-disk) rm -r "$drives" "$ssd"; log_outage "$action" ;;
    empty-drives) rm -r "$drives"; log_outage "$action" ;;
    empty-ssd) find "$ssd" -mindepth 1 -delete; log_outage "$action" ;;
    mount-ssd=*) mount_ssd "${action#*=}" ;; # of that size, before the first start; needs root
    unmount-ssd) thaw_ssd; if [[ -e $ssd.image ]]; then umount "$ssd"; fi ;;
    freeze-ssd) freeze_ssd; log_outage frozen-ssd true ;; # until the next kill
    fill-ssd) fill_ssd ;; # of a killed server
    release-ssd) rm "$ssd/ballast" ;;
    outage=*) log_outage "${action#*=}" ;; # after an external fault has begun; without a name, before it ends
    degraded=*) log_outage "${action#*=}" true ;; # an external fault during which the node may answer; ends with outage=
    sleep=*) sleep "${action#*=}" ;;
    *) echo "unknown action: $action" >&2; exit 2 ;;
  esac
done
