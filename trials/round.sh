#!/bin/bash
r=$(dirname $0)/run.sh; echo >> rounds; n=$(wc -l < rounds); s=7210$((n+2))
T="K_TAKE=1 K_SLOW=1"; R="$T K_SS=1"; C="K_CPU=2 K_CAP=2"
case $(basename $PWD)$n in
start1) $r none0 0 $s K_X=1;;
start*) $r none11 11 $s K_X=1;;
candidate1) $r r 11 $s $R; $r rc 11 $s $R $C; $r rw2 11 $s $R K_WORKERS=2; $r rc_long 11 $s $R $C K_TICK=200 K_GAP=200; $r q 11 $s K_PATIENCE=30 K_HELP=0 K_RESIGN=0;;
candidate2) $r rc_busy 11 $s $R $C K_OVERLAP=3; $r rc_take2 11 $s $R $C K_TAKE=2; $r rc_spin 11 $s $R $C K_LONG=20 K_BRIEF=40; $r rcap 11 $s $R K_CAP=2; $r rc_low 11 $s $R $C K_LOW=4;;
candidate3) $r rc15 15 $s $R $C; $r rc_long15 15 $s $R $C K_TICK=200 K_GAP=200; $r rw2_15 15 $s $R K_WORKERS=2; $r rw1 11 $s $R K_WORKERS=1;;
esac
