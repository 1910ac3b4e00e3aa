#!/bin/bash
# One round of timings. KX turns a change off.
B=../candidate/bench; W=/tmp/w; K=$PWD/kiln
r() { l=$1; shift; timeout 100 python3 $B/run.py "$@" --kiln $K 2>/tmp/err > /tmp/out; grep ^RESULT /tmp/out | while read line; do echo -n "$l "; for k in run check latency_ms last_ms everyday_p50_ms everyday_p99_ms task_cpu_us attempts reused; do echo -n "$(grep -oP " $k=\K\S+" <<<"$line") "; done; echo; done; grep -q ^RESULT /tmp/out || tail -c 150 /tmp/err; grep -E "^ *slowest +[0-9]" /tmp/out | tr -s ' '; }
big="--nodes 250 --slots 6 --shards 4 --compute sleep --why"
r box $W/fw.json tiny chain --seed 5
r big $W/big.json $big
r tw $W/commits.json $W/trees.json $W/unrelated.json
if [[ $PWD == */candidate ]]; then
  KX=nopace r nopace $W/fw.json
  KX=nowindow r nowindow $W/big.json $big
  KX=prepare r prepare $W/big.json $big
fi
true
