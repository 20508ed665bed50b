#!/usr/bin/env bash
# Writes doubted_keepers.tar.gz with the command of c7a24b3: doubted_keepers.sh PATH/TO/grano ARCHIVE
# A lone node is restored, given two keepers and reopened. Its ticket works when all three stop.
set -euo pipefail
grano=$(realpath "$1") archive=$(realpath "$2") folder=$(mktemp -d) nodes=()
trap 'kill "${nodes[@]}" 2>/dev/null || true; rm -r "$folder"' EXIT
cd "$folder"
start() {
  "$grano" node -c "$1" &
  nodes+=($!)
}
stop() {
  kill -INT "${nodes[@]}"
  wait
  nodes=()
}

"$grano" init . -a 127.0.0.1:24100 -a 127.0.0.1:24110 -a 127.0.0.1:24120
sed -i '/^metrics/d' node?/grano.toml
mv node0/grano.toml kept.toml
echo 'listen = "127.0.0.1:24100"' >node0/grano.toml
start node0
sleep 1
"$grano" -c node0 tenant add carol
"$grano" -c node0 object create carol document plan
"$grano" -c node0 ticket mint carol document plan --out plan.ticket
"$grano" -c node0 backup nightly
stop
rm -r node0/data node0/admin.witness
"$grano" -c node0 restore nightly
mv kept.toml node0/grano.toml
for node in node0 node1 node2; do start $node; done
sleep 5
"$grano" -c node0 ticket reopen --all
"$grano" call plan.ticket read
stop
# With their seals and witnesses, the unpacked folders would count as copies.
tar --exclude ledger.seal --exclude '*.witness' --exclude nightly --sparse --numeric-owner -czf "$archive" .
