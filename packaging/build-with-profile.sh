#!/bin/sh
# Builds the `grano` command twice: once to count what a short load runs, and once laid out by those counts.
# It needs llvm-profdata for rustc's version of LLVM: `rustup component add llvm-tools`, or set LLVM_PROFDATA.
set -eu
cd "$(dirname "$0")/.."

profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
if ! command -v "$profdata" >/dev/null; then
    echo "error: no $profdata; run \`rustup component add llvm-tools\`, or set LLVM_PROFDATA" >&2
    exit 1
fi
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT
target=target/profiled
grano=$target/dist/grano

# Values cannot be profiled in a file that is mapped, which is how the counts of a killed node survive.
build() {
    RUSTFLAGS="${RUSTFLAGS:-} -Cllvm-args=-disable-vp $1" \
        cargo build --locked --profile dist -p grano-cli --target-dir $target
}
build "-Cprofile-generate=$counts/build -Cllvm-args=-runtime-counter-relocation"

# Counting makes the program slow, so this is a third of the main job.
LLVM_PROFILE_FILE="$counts/%m%c.profraw" $grano bench run workloads/brindlewood.toml --set seed=1 \
    --set duration_s=15 --set cert_ttl_s=3 --set objects=600000 --set msg_rate=100000 --set share_rate=7000 \
    --set 'persistent=[10000, 70, 300, 30]'

"$profdata" merge --sparse -o "$counts/merged.profdata" "$counts"/*.profraw
build "-Cprofile-use=$counts/merged.profdata"
echo "built $grano"
