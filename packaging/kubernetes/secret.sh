#!/bin/sh
# Makes or updates the Secret `grano` from the folders SITE/node0, SITE/node1 and so on. See docs/containers.md.
set -eu
site=${1:?give the folder that grano init wrote}
set --
for folder in "$site"/node*/; do
    pod=grano-$(basename "$folder" | sed 's/^node//')
    for file in grano.toml node.key fleet.toml; do
        set -- "$@" "--from-file=$pod.$file=$folder$file"
    done
done
kubectl create secret generic grano "$@" --dry-run=client -o yaml | kubectl apply --server-side -f -
