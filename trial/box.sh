#!/bin/bash
mkdir -p /tmp/gates; echo >> .n; s=$((72309+$(wc -l < .n))); g=$PWD/target/release/grano
$g bench micro share > /tmp/gates/share.txt 2>&1 & sleep 5
for c in open mint save; do echo $c $($g bench micro $c | tail -n1); done
python3 ../candidate/trial/run.py $g workloads/revocable.toml 12 $s r duration_s=25 cert_ttl_s=5 objects=6000000 'persistent=[1000000,4000,10000,4000]' | grep -v "^setting\|^drain"
grep "^mint\|^revoke\|^open" /tmp/gates/r.out; wait; echo share $(tail -n1 /tmp/gates/share.txt)
