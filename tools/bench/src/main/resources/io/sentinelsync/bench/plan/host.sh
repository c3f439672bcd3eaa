#!/usr/bin/env bash
# Runs one Linux host's part of a benchmark. `sentinel-sync bench plan` wrote this directory.
set -euo pipefail

usage='Usage: host.sh COMMAND
  start [PROCESS...]    Starts the processes of this host that are not running, in the background.
  stop [PROCESS...]     Stops them with SIGTERM and waits for their exit.
  kill [PROCESS...]     The same with SIGKILL.
  status [PROCESS...]   Prints their IDs.
  prepare               On one generator: loads the source and replicates the streams. Optional before run.
  run NAME [OPTION...]  On every generator, with the same new NAME: writes LOG_DIRECTORY/NAME-HOST.json.gz.
                        The options go to the bench command. With --workload they replace the planned workload options.
  merge FILE... [OPTION...]   Merges the results of all generators into a report.
Environment, with absolute paths:
  LAUNCHER              bin/sentinel-sync of the build that wrote the plan. Default: sentinel-sync on PATH.
  SERVICE_LAUNCHER      The launcher of the service nodes, which can be from another build. Default: LAUNCHER.
  MONGOD, HAPROXY       Default: mongod and haproxy on PATH.
  WORK_DIRECTORY        Holds the data. Default: work in this directory.
  LOG_DIRECTORY         Holds logs and results. Default: logs in this directory.'

PLAN_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
export PLAN_DIRECTORY
: "${LAUNCHER:=sentinel-sync}" "${SERVICE_LAUNCHER:=$LAUNCHER}" "${MONGOD:=mongod}" "${HAPROXY:=haproxy}"
: "${WORK_DIRECTORY:=$PLAN_DIRECTORY/work}" "${LOG_DIRECTORY:=$PLAN_DIRECTORY/logs}"
declare -a workload_options target_options machine_options process_names
# shellcheck source=/dev/null
source "$PLAN_DIRECTORY/commands.sh"

exit_with_error() {
  echo "$1" >&2
  exit 2
}

# Prints the ID of process $1 if it is running. The marker tells it from another program that reuses the ID.
find_pid() {
  local pid
  pid=$(cat "$WORK_DIRECTORY/$1.pid" 2>/dev/null) &&
    grep -qszxF "PLANNED_PROCESS=$WORK_DIRECTORY/$1" "/proc/$pid/environ" &&
    echo "$pid"
}

start_process() {
  if find_pid "$1" >/dev/null; then return; fi
  mkdir -p "$WORK_DIRECTORY/$1" "$LOG_DIRECTORY"
  (
    cd "$WORK_DIRECTORY"
    export PLANNED_PROCESS=$WORK_DIRECTORY/$1
    trap '' HUP
    exec_process "$1"
  ) >>"$LOG_DIRECTORY/$1.log" 2>&1 </dev/null &
  echo $! >"$WORK_DIRECTORY/$1.pid"
}

# Sends the signal $1 to the other arguments' processes, and waits until they have released their ports and files.
end_processes() {
  local name pid pids=()
  for name in "${@:2}"; do
    if pid=$(find_pid "$name"); then
      kill -s "$1" "$pid" || true
      pids+=("$pid")
    fi
  done
  for pid in "${pids[@]}"; do
    while grep -qsE '^State:\s+[^ZX[:space:]]' "/proc/$pid"/task/*/status; do sleep 0.1; done
  done
}

# The limit of deploy/sentinel-sync.service, or else the highest that is allowed.
ulimit -n 262144 2>/dev/null || ulimit -n "$(ulimit -Hn)"

action=${1:-}
shift || true
case $action in
  start | stop | kill | status)
    if (($# == 0)); then set -- "${process_names[@]}"; fi
    for name in "$@"; do
      [[ " ${process_names[*]} " == *" $name "* ]] || exit_with_error "$name is not one of: ${process_names[*]}"
    done
    ;;
  prepare | run) ((${#machine_options[@]} > 0)) || exit_with_error "This host does not have the role generator." ;;
esac

case $action in
  start) for name in "$@"; do start_process "$name"; done ;;
  stop) end_processes TERM "$@" ;;
  kill) end_processes KILL "$@" ;;
  status) for name in "$@"; do echo "$name $(find_pid "$name" || echo stopped)"; done ;;
  prepare) exec "$LAUNCHER" bench prepare "${workload_options[@]}" "${target_options[@]}" ;;
  run)
    [[ ${1:-} =~ ^[[:alnum:]][[:alnum:]._-]*$ ]] || exit_with_error "$usage"
    if [[ " $* " == *" --workload"[\ =]* ]]; then workload_options=(); fi
    exec "$LAUNCHER" bench "${workload_options[@]}" "${target_options[@]}" "${machine_options[@]}" --run-name "$1" \
      --directory "$LOG_DIRECTORY/$1" --result "$LOG_DIRECTORY/$1-$(basename "$PLAN_DIRECTORY").json.gz" "${@:2}"
    ;;
  merge) exec "$LAUNCHER" bench merge "$@" ;;
  *) exit_with_error "$usage" ;;
esac
