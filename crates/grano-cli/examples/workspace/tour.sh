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

echo "Dave lets Carol edit his plan. She keeps it in a folder on her own node, and lets Alice read that."
at 0 tenant add dave
at 0 object create dave doc plan
at 0 ticket mint dave doc plan --label Dave --out daves-plan
at 1 tenant add carol
at 1 object create carol dir home
at 1 ticket mint carol dir home --label Carol --out carols-home
call daves-plan invite Carol editor >carols-plan
call carols-home put plan carols-plan
call carols-home invite Alice viewer >alices-home
expect '\$ref' call alices-home get plan
expect Alice call daves-plan who
expect 'does not allow' call alices-home remove plan

echo "Carol lets Bob read along, and sets a reminder."
call carols-plan invite Bob viewer >bobs-plan
call carols-plan append edit-1 'Ship on Friday.'
expect 'does not allow' call bobs-plan append edit-1 'Ship never.'
call carols-plan remind 1 'Book the van.'
expect 'Book' follow bobs-plan 1

echo "Erin logs in, and shares her home folder. That outlasts her login, and her next one takes it back."
at 2 tenant add acme
at 2 object create acme users all
at 2 ticket mint acme users all --out users
call users add Erin
call users log_in Erin 600 >first-login
call first-login new_doc notes
call first-login invite Frank viewer >franks-folder
at 2 ticket revoke acme first-login
expect revoked call first-login get notes
expect '\$ref' call franks-folder get notes
grant_of() { at 2 ticket list acme --json | python3 -c 'import json, sys
print(next(it["id"] for it in json.load(sys.stdin) if it["label"] == sys.argv[1] and not it["login"]))' "$1"; }
at 2 ticket login acme "$(grant_of Erin)" --expires-in 10m --out next-login
expect '\(login\).*Erin' at 2 ticket list acme
expect 'no account' at 2 ticket login acme next-login
expect true call next-login unshare "\"$(grant_of Frank)\""
expect revoked call franks-folder get notes

echo "Carol attaches a file."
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
at 0 ticket mint dave account main --role customer --out daves-wallet
at 1 object create carol account main
at 1 ticket mint carol account main --out carols-account
at 1 ticket mint carol account main --role customer --out carols-wallet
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
print(next(it["share"]["id"] for it in json.load(sys.stdin) if it["share"]["label"] == "Carol"))')
expect true call daves-plan unshare "\"$grant\""
expect revoked follow bobs-plan 0
expect ended call alices-home get plan
expect '^70$' call carols-wallet balance
