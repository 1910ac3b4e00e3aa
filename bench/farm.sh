#!/usr/bin/env bash
# Runs one cluster on many machines, several nodes on each. Copy PLAN and the binary to every one.
#
#   farm.sh plan PLAN NODES_EACH HOST... [--replicas-on NODES_EACH HOST...] [-- FLAGS]
#                                                     here; FLAGS go to `kiln cluster plan`
#   farm.sh start PLAN HOST DATA LOGS                 on each machine; again to restart the nodes that are down
#   kiln cluster bootstrap --dir PLAN                 once, on any machine
#   farm.sh join NODES HOST DATA LOGS                 on each machine of the pool that KILN_JOIN_TOKEN is for
#   farm.sh stop DATA                                 on each machine
#
# The hosts after --replicas-on get all the replicas, and no slots.
# KILN names the binary. With TRACE=1, each node records its attempts in LOGS.
set -euo pipefail
kiln=${KILN:-kiln}

# Whether the node whose folder is $1 is running.
runs() {
    [ -e "$1/pid" ] && grep -qsF "$1/node.toml" "/proc/$(<"$1/pid")/cmdline"
}

case ${1:-} in
plan)
    plan=$2 each=$3 nodes=() flags=() has_replicas=
    shift 3
    while [ $# -gt 0 ] && [ "$1" != -- ]; do
        if [ "$1" = --replicas-on ]; then
            each=$2 has_replicas=1
            shift 2
        fi
        for number in $(seq 0 $((each - 1))); do
            nodes+=("$1-$number=$1:$((7000 + number))")
            [ -z "$has_replicas" ] || flags+=(--replicas-on "$1-$number" --set "$1-$number:slots=0")
        done
        shift
    done
    exec "$kiln" cluster plan --dir "$plan" "${@:2}" "${flags[@]}" "${nodes[@]}"
    ;;
start)
    plan=$2 host=$3 data=$4 logs=$5
    for source in "$plan/config/$host"-*; do
        name=${source##*/}
        ! runs "$data/$name" || continue
        mkdir -p "$data/$name" "$logs"
        cp "$source/credential.pem" "$data/$name/"
        {
            echo "module_cache = \"$data/modules\""
            [ -z "${TRACE:-}" ] || echo "attempt_trace = \"$logs/$name.trace\""
            cat "$source/node.toml"
        } >"$data/$name/node.toml"
        "$kiln" node --config "$data/$name/node.toml" </dev/null >>"$logs/$name.log" 2>&1 &
        echo $! >"$data/$name/pid"
    done
    ;;
join)
    count=$2 host=$3 data=$4 logs=$5
    for port in $(seq 9000 $((9000 + count - 1))); do
        name=$host-$port
        flags=(--address "$host:$port" --set "listen=0.0.0.0:$port" --set "module_cache=$data/modules")
        [ -z "${TRACE:-}" ] || flags+=(--set "attempt_trace=$logs/$name.trace")
        mkdir -p "$data/$name" "$logs"
        {
            "$kiln" cluster join -o "$data/$name" "${flags[@]}" && exec "$kiln" node --config "$data/$name/node.toml"
        } </dev/null >>"$logs/$name.log" 2>&1 &
        echo $! >"$data/$name/pid"
    done
    ;;
stop)
    for folder in "$2"/*; do
        ! runs "$folder" || kill "$(<"$folder/pid")"
    done
    ;;
*)
    sed -n '2,12s/^# \{0,1\}//p' "$0" >&2
    exit 2
    ;;
esac
