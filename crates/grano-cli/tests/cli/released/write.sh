#!/usr/bin/env bash
# Writes the fixture that released.rs opens: write.sh PATH/TO/grano COMMIT.tar.gz
# It holds three nodes that keep each other's ledgers, one of each stock object, their tickets and a backup.
set -euo pipefail
grano=$(realpath "$1") archive=$(realpath "$2") host=127.41.58.3
folder=$(mktemp -d)
cd "$folder"

"$grano" init . -a $host:7100 -a $host:7110 -a $host:7120
printf '\n[ocapn]\nlisten = "%s:7500"\n' $host >>node0/grano.toml
nodes=()
trap 'kill "${nodes[@]}" 2>/dev/null || true; rm -r "$folder"' EXIT
for index in 0 1 2; do
  sed -i "/^metrics/d; 1i metrics = \"$host:720$index\"\nthreads = 2" node$index/grano.toml
  "$grano" node -c node$index &
  nodes+=($!)
done
for index in 0 1 2; do
  curl --fail --silent --retry 60 --retry-delay 1 --retry-all-errors --noproxy '*' $host:720$index/readyz
done

export GRANO_CONFIG=node0
"$grano" tenant add carol
"$grano" object create carol document plan
"$grano" object create carol document scrap
"$grano" object create carol share files
"$grano" ticket mint carol document plan --out plan.ticket
"$grano" ticket mint carol document plan --out revoked.ticket
"$grano" ticket mint carol document plan --ocapn --out plan.link
"$grano" ticket mint carol document scrap --out deleted.ticket
"$grano" ticket mint carol reader plan --expires-in 100years --out reader.ticket
"$grano" ticket mint carol document plan --first-contact --label 'For Zoë' --out inbox.ticket
"$grano" ticket mint carol document plan --expires-in 1s --out expired.ticket
"$grano" ticket mint carol share files --out files.ticket
"$grano" ticket mint carol folder files/reports --out reports.ticket
"$grano" -c node1 tenant add bob
"$grano" -c node1 object create bob bot reviewer
"$grano" -c node1 ticket mint bob bot reviewer --out bot.ticket

"$grano" call plan.ticket append 'Ship on Friday.'
"$grano" call plan.ticket append 'Grüße'
printf '\0\377' | "$grano" call files.ticket put raw.bin @-
"$grano" call files.ticket put removed.txt gone
"$grano" call files.ticket remove removed.txt
"$grano" call reports.ticket put may.txt 'A good month.'
"$grano" call bot.ticket keep plan.ticket
"$grano" ticket revoke carol revoked.ticket
"$grano" object delete carol document scrap
"$grano" backup node0.backup

kill -INT "${nodes[@]}"
wait
# With their seals and witnesses, the unpacked folders would count as copies, and close their grants.
tar --exclude ledger.seal --exclude '*.witness' --sparse --numeric-owner -czf "$archive" .
