#!/usr/bin/env bash
# Usage: install_packages.sh GROUP
# Installs the missing Debian packages of GROUP in packages.txt, as root or through sudo.
set -euo pipefail

group=${1:?usage: install_packages.sh GROUP}
mapfile -t packages < <(sed -n "s/^$group  *//p" "$(dirname "$0")/packages.txt")

if ! command -v apt-get >/dev/null; then
  echo "apt-get not found; assuming that equivalents of these are installed: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}" >/dev/null
