#!/usr/bin/env bash
# Builds the releases that upgrade while they serve from this repository's history, for the tests
# of a rolling upgrade. Outside CI, those tests are skipped without that history. Older releases
# need no build: tests/data has their directories and backups.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release FORMAT_VERSION COMMIT
build_release() {
  local prefix=$PWD/build/environments/format-$1 commit=$2
  [[ ! -d $prefix/bin ]] || return 0
  if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    echo "commit $commit is not in this repository's history; cannot build that release" >&2
    [[ ${CI:-} != true ]]
    return
  fi

  echo "Building $commit into $prefix"
  rm -rf "$prefix"
  mkdir -p "$prefix/source"
  git archive "$commit" | tar -x -C "$prefix/source"
  cmake -S "$prefix/source" --preset release -DSLOTKV_BUILD_TESTS=OFF >/dev/null
  CCACHE_BASEDIR=$prefix/source cmake --build "$prefix/source/build/release" \
    -j "${JOBS:-$(nproc)}" --target slotkv-server slotkv slotkv-agent slotkv-proxy | tail -n 20
  mv "$prefix/source/build/release/bin" "$prefix/bin"
  rm -rf "$prefix/source"
}

build_release 3 26bb964  # 0.3.0
build_release 4 1ed5593a # 0.4.0
