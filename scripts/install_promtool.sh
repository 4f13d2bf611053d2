#!/usr/bin/env bash
# Extracts promtool from Debian's prometheus package into build/environments/prometheus. Installing
# the package would start a server. Outside CI, the checks that need a missing promtool are skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=$PWD/build/environments/prometheus
[[ ! -x $prefix/bin/promtool ]] || exit 0

download_directory=$(mktemp -d)
trap 'rm -rf "$download_directory"' EXIT
cd "$download_directory"
if ! apt-get -qq download prometheus; then
  echo "cannot download the package prometheus; run apt-get update" >&2
  [[ ${CI:-} != true ]]
  exit
fi
dpkg-deb --extract prometheus_*.deb .
install -D usr/bin/promtool "$prefix/bin/promtool"
