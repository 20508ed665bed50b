#!/usr/bin/env bash
# Checks the guestbook's settings, start-up work and metric.
#
#     cargo build --example guestbook && crates/grano-cli/examples/guestbook/check.sh target/debug/examples/guestbook
set -euo pipefail
program=$(realpath "$1")
folder=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$folder"' EXIT
cd "$folder"
host=127.$((RANDOM % 250 + 1)).$((RANDOM % 250 + 1)).1

configure() { printf '%s\n' "listen = '$host:7100'" "metrics = '$host:7101'" "app = $1" >grano.toml; }

# With these settings, the node ends with this code and says this.
ends() {
  configure "$1"
  local code=0
  timeout 60 "$program" node >log 2>&1 || code=$?
  ((code == $2)) && grep "$3" log || { cat log; exit 1; }
}

ends "{ tennant = 'carol' }" 78 'unknown field `tennant`'
ends "{ tenant = '$(printf '%2000s' x)' }" 1 'work has failed'

configure "{ tenant = 'carol' }"
"$program" node >log 2>&1 &
until "$program" ticket mint carol guestbook hall --out hall 2>>log; do
  ((SECONDS < 180)) || { cat log; exit 1; }
  sleep 0.2
done
"$program" call hall sign Bob
exec 3<>"/dev/tcp/$host/7101"
printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
grep -x 'guestbook_signatures_total 1' <&3

# It starts again once its tenant has moved away.
"$program" init . -a "$host:7110,$host:7120,$host:7130"
for node in 0 1 2; do
  echo "app = { tenant = 'tenant$node' }" >>"node$node/grano.toml"
  "$program" -c "node$node" node >>log 2>&1 &
done
until "$program" -c node2 ticket mint tenant2 guestbook hall --out other 2>>log &&
  "$program" -c node2 tenant move tenant2 "$host:7110" 2>>log; do
  ((SECONDS < 180)) || { cat log; exit 1; }
  rm -f other
  sleep 0.2
done
kill $! && wait $!
code=0
timeout 10 "$program" -c node2 node >>log 2>&1 || code=$?
((code == 124)) || { cat log; exit 1; }
