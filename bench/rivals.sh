#!/usr/bin/env bash
# Starts the daemons that ninja_project.py times against Kiln. They compile for anybody in NETWORK,
# so use machines that only you can reach. Icecream needs root. Debian 12's pump mode falls back to
# plain distcc until its C extension is built again with PY_SSIZE_T_CLEAN.
#
#   rivals.sh scheduler LOGS                      on one machine
#   rivals.sh worker LOGS SCHEDULER NETWORK JOBS  on each machine that compiles
#   rivals.sh client LOGS SCHEDULER               on the machine that runs Ninja
#   rivals.sh stop LOGS                           on each of those
set -euo pipefail
role=${1:-} logs=${2:-}

start() {
    mkdir -p "$logs"
    "$@" </dev/null >>"$logs/$1.log" 2>&1 &
    echo $! >"$logs/$1.pid"
}

case $role in
scheduler) start icecc-scheduler --persistent-client-connection ;;
worker)
    start distccd --daemon --no-detach --log-stderr --log-level warning --nice 0 --allow "$4" --jobs "$5"
    start iceccd --env-basedir "/var/tmp/icecream-$role" --scheduler-host "$3" --nice 0 --max-processes "$5"
    ;;
# Its cores are all needed to preprocess.
client) start iceccd --env-basedir "/var/tmp/icecream-$role" --scheduler-host "$3" --no-remote --max-processes 0 ;;
stop)
    for file in "$logs"/*.pid; do
        pid=$(cat "$file")
        ! grep -qsF "$(basename "$file" .pid)" "/proc/$pid/cmdline" || kill "$pid"
    done
    ;;
*)
    sed -n '2,9s/^# \{0,1\}//p' "$0" >&2
    exit 2
    ;;
esac
