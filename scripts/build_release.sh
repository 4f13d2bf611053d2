#!/usr/bin/env bash
# Builds the last release of format version 1 from this repository's history, into
# build/environments/format-1/bin. Without that history, the upgrade tests are skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=$(git rev-parse --quiet --verify 'c155f7c^{commit}' 2>/dev/null) || exit 0
prefix=$PWD/build/environments/format-1
[[ ! -d $prefix/bin ]] || exit 0

echo "Building $commit into $prefix"
rm -rf "$prefix"
mkdir -p "$prefix/source"
git archive "$commit" | tar -x -C "$prefix/source"
cd "$prefix/source"
cmake --preset release -DSLOTKV_BUILD_TESTS=OFF >/dev/null
cmake --build build/release -j "${JOBS:-$(nproc)}" --target slotkv-server slotkv | tail -n 20
mv build/release/bin "$prefix/bin"
rm -rf "$prefix/source"
