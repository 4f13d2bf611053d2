#!/usr/bin/env bash
# Builds the previous release from this repository's history, for the tests of a rolling upgrade.
# Outside CI, those tests are skipped without that history. Older releases need no build: tests/data
# has their directories and backups.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=26bb964 # 0.3.0
prefix=$PWD/build/environments/format-3

[[ ! -d $prefix/bin ]] || exit 0
if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "commit $commit is not in this repository's history; cannot build the previous release" >&2
  [[ ${CI:-} != true ]]
  exit
fi

echo "Building $commit into $prefix"
rm -rf "$prefix"
mkdir -p "$prefix/source"
git archive "$commit" | tar -x -C "$prefix/source"
cmake -S "$prefix/source" --preset release -DSLOTKV_BUILD_TESTS=OFF >/dev/null
cmake --build "$prefix/source/build/release" -j "${JOBS:-$(nproc)}" \
  --target slotkv-server slotkv slotkv-agent slotkv-proxy | tail -n 20
mv "$prefix/source/build/release/bin" "$prefix/bin"
rm -rf "$prefix/source"
