#!/bin/bash
t=$(dirname $0); echo >> rounds; s=7211$((3 + $(wc -l < rounds)))
if [ $(basename $PWD) = start ]; then $t/run.sh off 11 $s K=off; else $t/run.sh late 11 $s K=late; $t/run.sh two 11 $s K=two; fi
