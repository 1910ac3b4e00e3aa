#!/bin/bash
# Measures each switch by itself: try.sh KILN KIND SWITCHES...
kiln=$1 kind=$2; shift 2
for v in "$@"; do
  e=$(for s in ${v//,/ }; do echo KILN_TRY_$s; done)
  case $kind in
  burst) python3 bench/generate.py release --seed $RANDOM --background-per-s 100 | python3 -c '
import json,sys
w=json.load(sys.stdin); w["jobs"]=[j for j in w["jobs"] if j["at_ms"]<2500]
max(w["jobs"],key=lambda j:len(str(j)))["cancel_at_ms"]=3000; json.dump(w,sys.stdout)' > ${TMPDIR:-/tmp}/burst.json
    echo $kind $v $(env $e python3 bench/run.py chain ${TMPDIR:-/tmp}/burst.json $FLAGS --kiln $kiln 2>&1 | grep RESULT | tail -1 | grep -oE '(check|everyday_p99_ms|tasks)=\S+');;
  tiny) echo $kind $v $(env $e python3 bench/run.py chain warm tiny warm --kiln $kiln 2>&1 | grep RESULT | grep -oE '(check|latency_ms|task_cpu_us)=\S+' | cut -d= -f2);;
  soak) echo $kind $v $(env $e python3 bench/soak.py --seconds 4 --tasks-per-s 2000 --nodes 24 --shards 4 --kiln $kiln 2>/dev/null | tail -1 | grep -oE '"(check|p50_ms|p99_ms|task_cpu_us)":[^,}]+' | cut -d: -f2);;
  esac
done
