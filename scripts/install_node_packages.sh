#!/usr/bin/env bash
# Installs the Node.js clients of tests/clients, unless they are up to date. They need Node.js 20,
# and Debian 12 has 18, so outside CI their tests are skipped without it.
set -euo pipefail
cd "$(dirname "$0")/../tests/clients"

if ! command -v npm >/dev/null || (($(node -p 'parseInt(process.versions.node)') < 20)); then
  echo "npm and Node.js 20 or later are not on PATH; cannot install the Node.js clients" >&2
  [[ ${CI:-} != true ]] || exit 1
elif [[ package-lock.json -nt node_modules/.package-lock.json ]]; then
  npm ci --ignore-scripts --no-audit --no-fund
fi
