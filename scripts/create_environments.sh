#!/usr/bin/env bash
# Usage: create_environments.sh NAME...
# Creates build/environments/NAME from environments.txt, unless it is up to date. The environments
# are optional outside CI: without micromamba, the checks that need them are skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

for name in "$@"; do
  prefix=$PWD/build/environments/$name
  mapfile -t packages < <(sed -n "s/^$name  *//p" scripts/environments.txt)
  if [[ -f $prefix/packages.txt && $(<"$prefix/packages.txt") == "${packages[*]}" ]]; then
    continue
  fi
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH; cannot install ${packages[*]}" >&2
    [[ ${CI:-} != true ]] || exit 1
    continue
  fi
  echo "Installing ${packages[*]} into $prefix"
  rm -rf "$prefix"
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "${packages[@]}"
  echo "${packages[*]}" >"$prefix/packages.txt"
done
