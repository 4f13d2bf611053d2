#!/usr/bin/env bash
# Extracts prometheus and promtool from Debian's package into build/environments/prometheus, because
# installing the package would start a server. Outside CI, tests that lack them are skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

prefix=$PWD/build/environments/prometheus
[[ ! -x $prefix/bin/prometheus ]] || exit 0

download_directory=$(mktemp -d)
trap 'rm -rf "$download_directory"' EXIT
cd "$download_directory"
if ! apt-get -qq download prometheus; then
  echo "cannot download the package prometheus; run apt-get update" >&2
  [[ ${CI:-} != true ]]
  exit
fi
dpkg-deb --extract prometheus_*.deb .
install -D -t "$prefix/bin" usr/bin/promtool usr/bin/prometheus
