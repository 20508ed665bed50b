#!/bin/bash
t=$(dirname $0); echo >> rounds; s=7211$(wc -l < rounds)
$t/run.sh loops0 0 $s K=1; $t/run.sh loops11 11 $s K=1
if [ $(basename $PWD) = candidate ]; then
  timeout 150 target/release/grano bench run workloads/no-udp.toml --set seed=$s --trace --report no-udp.json > no-udp.txt 2>&1
  python3 $t/an.py no-udp | head -1 | cut -c1-300; python3 $t/an.py no-udp | awk 'NR>2{printf "%s ", $2}'; echo; python3 $t/an.py no-udp | sed -n 25p
fi
