#!/bin/bash
# run.sh NAME LOOPS SEED [SWITCH=VALUE...]: a short bad-minute beside busy loops
here=$(dirname $(readlink -f $0)); o=$1 n=$2 seed=$3; shift 3
env "$@" timeout 100 $here/../target/release/grano bench run $here/../workloads/bad-minute.toml --trace --report $o.json --set seed=$seed \
  --set objects=1000000 --set 'persistent=[20000,1000,5000,500]' --set cert_ttl_s=3 --set duration_s=12 --set 'bursts=[[2,7,3,2]]' --set 'faults=[]' > $o.txt 2>&1 & b=$!
until grep -qs loading $o.txt || ! kill -0 $b 2>/dev/null; do sleep 0.1; done
for i in $(seq $n); do timeout 12 sh -c 'while :; do :; done' & done
wait; python3 $here/sum.py $o
