#!/usr/bin/env bash
# Builds the last release of each earlier format version N from this repository's history, into
# build/environments/format-N/bin. Outside CI, the upgrade tests are skipped without that history.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release FORMAT_VERSION COMMIT PROGRAM...
build_release() {
  local prefix=$PWD/build/environments/format-$1 commit=$2
  [[ ! -d $prefix/bin ]] || return 0
  if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
    echo "commit $commit is not in this repository's history; cannot build format version $1" >&2
    [[ ${CI:-} != true ]]
    return
  fi

  echo "Building $commit into $prefix"
  rm -rf "$prefix"
  mkdir -p "$prefix/source"
  git archive "$commit" | tar -x -C "$prefix/source"
  cmake -S "$prefix/source" --preset release -DSLOTKV_BUILD_TESTS=OFF >/dev/null
  cmake --build "$prefix/source/build/release" -j "${JOBS:-$(nproc)}" --target "${@:3}" | tail -n 20
  mv "$prefix/source/build/release/bin" "$prefix/bin"
  rm -rf "$prefix/source"
}

build_release 1 c155f7c slotkv-server slotkv
build_release 2 3ed6822 slotkv-server slotkv slotkv-agent slotkv-proxy
