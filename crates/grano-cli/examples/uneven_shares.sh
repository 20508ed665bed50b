#!/usr/bin/env bash
# Shares among 240 tenants on four nodes, of which one shares its core with busy loops. A fifth joins, and the fleet is
# rebalanced. It takes 45 s, eight cores, and ports from 7100 on loopback. See journal/placement.md.
#
#   cargo build --release --example uneven_shares
#   crates/grano-cli/examples/uneven_shares.sh target/release/examples/uneven_shares SEED [SHARES_PER_SECOND]
set -euo pipefail
grano=$(realpath "$1") seed=$2 rate=${3:-4000} started=()
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
cd "$(mktemp -d)"
trap 'exec 2> /dev/null; kill -9 "${started[@]}"; wait; rm -r "$PWD"' EXIT
start() {
    taskset -c "${cores[$1]}" "$grano" node -c "node$1" > /dev/null 2> "node$1.log" &
    started+=($!)
}
await() { until "$grano" -c "node$1" tenant list > /dev/null 2>&1; do sleep 0.2; done; }

"$grano" init . -a 127.0.0.1:7100,127.0.0.1:7110,127.0.0.1:7120,127.0.0.1:7130 > /dev/null
for node in 0 1 2 3; do start $node; done
for node in 0 1 2 3; do await $node; done
export GRANO_CONFIG=node0
seq -f 'user%g/page/home' 240 > list
"$grano" tenant import list --fleet --out tickets
"$grano" fleet add node4 -a 127.0.0.1:7140 > /dev/null
start 4 && await 4
for _ in $(seq "${LOOPS:-6}"); do
    taskset -c "${cores[1]}" sh -c 'while :; do :; done' &
    started+=($!)
done

taskset -c "${cores[5]},${cores[6]},${cores[7]}" "$grano" load tickets "$rate" 42 "$seed" > shares 2> errors &
load=$! began=$EPOCHREALTIME
sleep 8
"$grano" fleet rebalance --watch 2s | sed -n '/^NODE\|FAILED/,$p' || true
ended=$EPOCHREALTIME
wait $load || head errors
python3 - "$began" "$ended" <<'END'
import sys
end = float(sys.argv[2]) - float(sys.argv[1])
shares = [tuple(map(float, line.split())) for line in open("shares")]
for phase, since, until in ("before", 1, 8), ("during", 8, end), ("after", end, 42):
    times = sorted(1e3 * time for start, time in shares if since <= start < until) or [0]
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    print(f"{phase}: {until - since:.0f} s, {len(times)} shares, p50 {p50:.2f} ms, p99 {p99:.2f} ms, most {times[-1]:.0f} ms")
print("errors:", sum(line[0].isdigit() for line in open("errors")))
END
