#!/bin/bash
# Runs a command against a cluster whose nodes each have a network namespace and a slow link, so
# that one machine can show what limits many. It needs root, and leaves nothing behind.
#
#   LAN_NODES=32 LAN_RATE=200mbit bench/slow-lan.sh bench/data.py spread --scale 0.2 --sink 192.0.2.2
#
# Node N is at 192.0.2.N+2, and the first also runs `data.py sink`. The command's own link is not
# limited. LAN_SET is passed to `kiln cluster plan --set`, and LAN_KILN names the binary.
# LAN_ROUND_TRIP_MS puts `delay.py` before each node. Node N has the label nN.
# With LAN_RACKS, it is in rack N modulo that. LAN_SHARDS is the number of shards.
# The command finds the nodes' process ids in LAN_PIDS.
set -euo pipefail
bench=$(dirname "$(realpath "$0")")
kiln=${LAN_KILN:-$bench/../target/release/kiln}
count=${LAN_NODES:-32}
[ -n "${LAN_INSIDE:-}" ] || LAN_INSIDE=1 exec unshare --net "$0" "$@"

mkdir -p "$bench/../target/bench"
KILN_CLUSTER=$(mktemp -d -p "$bench/../target/bench")
export KILN_CLUSTER
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$KILN_CLUSTER"' EXIT

ip link set lo up
ip link add name lan type bridge
ip address add 192.0.2.1/24 dev lan
ip link set lan up

nodes=()
for ((n = 0; n < count; n++)); do nodes+=("n$n=192.0.2.$((n + 2)):7000"); done
for ((n = 0; ${LAN_RACKS:-0} && n < count; n++)); do nodes+=(--set "n$n:rack=\"r$((n % LAN_RACKS))\""); done
"$kiln" cluster plan --dir "$KILN_CLUSTER" --slots 2 ${LAN_SHARDS:+--shards "$LAN_SHARDS"} ${LAN_SET:+--set "$LAN_SET"} "${nodes[@]}" >/dev/null

limit=(root tbf rate "${LAN_RATE:-200mbit}" burst 256k latency 20ms)
for ((n = 0; n < count; n++)); do
    unshare --net sleep infinity &
    space=/proc/$!/ns/net
    while [ "$(readlink "$space")" = "$(readlink /proc/self/ns/net)" ]; do sleep 0.01; done
    ip link add name "port$n" type veth peer name eth0 netns $!
    ip link set "port$n" master lan up
    tc qdisc add dev "port$n" "${limit[@]}"
    inside=(nsenter "--net=$space")
    "${inside[@]}" ip link set lo up
    "${inside[@]}" ip address add "192.0.2.$((n + 2))/24" dev eth0
    "${inside[@]}" ip link set eth0 up
    "${inside[@]}" tc qdisc add dev eth0 "${limit[@]}"
    config=$KILN_CLUSTER/config/n$n/node.toml
    sed -i "s/^labels = \[\]/labels = [\"n$n\"]/" "$config"
    if [ -n "${LAN_ROUND_TRIP_MS:-}" ]; then
        sed -i '/^listen/s/7000/6999/' "$config"
        "${inside[@]}" "$bench/delay.py" 7000 6999 "$LAN_ROUND_TRIP_MS" &
    fi
    "${inside[@]}" "$kiln" node --config "$config" 2>"$KILN_CLUSTER/n$n.log" &
    export LAN_PIDS="${LAN_PIDS:+$LAN_PIDS }$!"
    if ((n == 0)); then "${inside[@]}" "$bench/data.py" sink & fi
done
"$kiln" cluster bootstrap --dir "$KILN_CLUSTER" >/dev/null
"$@"
