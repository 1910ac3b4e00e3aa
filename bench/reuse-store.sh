#!/usr/bin/env bash
# Puts 50 million entries in one real node's reuse store, kills and restarts the node, and reports
# its memory, its disk and how long a build's lookups take. It needs 12 GB in DIR, which it deletes.
#
#   cargo build --release --bin kiln --example fill && bench/reuse-store.sh DIR [ENTRIES] [BUILD]
set -euo pipefail
dir=$1/reuse-store entries=${2:-50000000} build=${3:-target/release}
up() { "$build/kiln" cluster up --dir "$dir" --nodes 1 --slots 1 --disk-budget 1GiB --set reuse_bytes=100000000000; }
node() { python3 -c "import json; print(json.load(open('$dir/cluster.json'))['nodes'][0]['$1'])"; }
setting() { sed -n "s/^$1 = \"\(.*\)\"/\1/p" "$dir/config/n0/node.toml"; }
drive() { "$build/examples/fill" "$1" "$(setting listen)" "$dir/config/n0/$(setting credential)" "$entries"; }
report() { echo "$1: $(grep VmHWM "/proc/$(node pid)/status" | xargs), $(du -sm "$(node dir)/reuse" | cut -f1) MiB on disk"; }
trap '"$build/kiln" cluster down --dir "$dir"; rm -rf "$dir"' EXIT

up
drive fill
report "after filling"
kill -9 "$(node pid)"
sleep 1
up
drive read
report "just after a restart"
# By now it has read the whole store, to count what each user has.
sleep $((entries / 500000))
drive read
report "later"
