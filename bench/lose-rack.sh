#!/bin/bash
# Kills the last rack of `slow-lan.sh`, and slows all links to RATE. So data can be stored quickly
# first, and then repaired slowly enough for one machine to show what limits that.
#
#   LAN_NODES=80 LAN_RACKS=5 LAN_RATE=10gbit bench/slow-lan.sh bench/data.py repair --scale 0.12 --parts 24 --lose 'bench/lose-rack.sh 20mbit'
set -euo pipefail
limit=(root tbf rate "$1" burst 64k latency 20ms)
read -ra pids <<<"$LAN_PIDS"
for n in "${!pids[@]}"; do
    tc qdisc replace dev "port$n" "${limit[@]}"
    nsenter --target "${pids[n]}" --net tc qdisc replace dev eth0 "${limit[@]}"
done
for ((n = LAN_RACKS - 1; n < ${#pids[@]}; n += LAN_RACKS)); do kill -KILL "${pids[n]}"; done
