#!/usr/bin/env bash
# Runs the workspace on three nodes, uses each part of it, and kills a node on the way. It fails at a wrong answer.
#
#     cargo build --example workspace && crates/grano-cli/examples/workspace/tour.sh target/debug/examples/workspace
set -euo pipefail
program=$(realpath "$1")
folder=$(mktemp -d)
cd "$folder"
"$program" cluster up --nodes 3 >cluster.log 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster || true; rm -rf "$folder"' EXIT

call() { "$program" call "$@"; }
follow() { timeout 3 "$program" call "$1" follow "$2"; }
at() { "$program" -c "grano-cluster/node$1" "${@:2}"; }

# Repeats a command, for up to a minute, until what it prints matches a pattern.
expect() {
  local end=$((SECONDS + 60)) output
  until output=$("${@:2}" 2>&1) || true; [[ $output =~ $1 ]]; do
    ((SECONDS < end)) || { echo "expected $1 from ${*:2}, and got: $output"; exit 1; }
    sleep 0.2
  done
  echo "ok: ${*:2}"
}

for node in 0 1 2; do expect '"tenants"|\[\]' at $node tenant list --json; done

echo "Dave lets Carol edit his plan. She keeps it in a folder on her own node, and shares that with Alice."
at 0 tenant add dave
at 0 object create dave doc plan
at 0 ticket mint dave doc plan --label Dave --out daves-plan
at 1 tenant add carol
at 1 object create carol dir home
at 1 ticket mint carol dir home --label Carol --out carols-home
call daves-plan invite Carol true >carols-plan
call carols-home put plan carols-plan
call carols-home invite Alice >alices-home
expect '\$ref' call alices-home get plan
expect Alice call daves-plan who

echo "Carol lets Bob read along, and sets a reminder."
call carols-plan invite Bob false >bobs-plan
call carols-plan append edit-1 'Ship on Friday.'
expect 'no method' call bobs-plan append edit-1 'Ship never.'
call carols-plan remind 1 'Book the van.'
expect 'Book' follow bobs-plan 1

echo "She attaches a file."
head -c 3000000 /dev/urandom >map.png
mkfifo slow
"$program" upload carols-plan map slow --trust-end 2>slow.log &
# That is more than a pipe holds, so the slow upload has begun before the other.
{ head -c 3000000 /dev/zero; "$program" upload carols-plan map map.png >&2; } >slow
wait $! || grep 'a later upload' slow.log
call carols-plan download map | cmp - map.png

echo "She pays Dave while his node is dead. A keeper takes the payment, and rings her next reminder."
at 0 object create dave account main
at 0 ticket mint dave account main --out daves-account
at 0 ticket mint dave wallet main --out daves-wallet
at 1 object create carol account main
at 1 ticket mint carol account main --out carols-account
at 1 ticket mint carol wallet main --out carols-wallet
call carols-account deposit opening 100
call carols-account add_payee Dave daves-account
call carols-plan remind 3 'Load the van.'
kill -KILL "$(pgrep --parent $cluster --full node0)"
call carols-wallet pay invoice-1 Dave 30
call carols-wallet pay invoice-1 Dave 30 # A repeat pays nothing.
expect '^30$' call daves-wallet balance
expect 'Friday.*Book.*Load' follow bobs-plan 0
expect Wrote "$program" download bobs-plan map copy.png
cmp map.png copy.png
expect '\$ref' call alices-home get plan

echo "Dave revokes Carol. That ends Bob's access, and the entry in her folder."
grant=$(call daves-plan who | python3 -c 'import json, sys
print(next(it["share"]["id"] for it in json.load(sys.stdin) if it["share"]["type_name"] == "Editor" and it["share"]["label"] == "Carol"))')
expect true call daves-plan unshare "\"$grant\""
expect revoked follow bobs-plan 0
expect ended call alices-home get plan
expect '^70$' call carols-wallet balance
