#!/usr/bin/env bash
# Usage: lint.sh [--format]
# Runs every format, lint and type check, and fails if any did. --format rewrites the files instead.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

python_tools=build/environments/lint/bin
exit_status=0

# Usage: run_on_files PATTERNS XARGS_ARGUMENT...
# Runs a command on the tracked and new files that match the space-separated git PATTERNS.
run_on_files() {
  local patterns
  read -ra patterns <<<"$1"
  shift
  echo "$*"
  git ls-files -z --cached --others --exclude-standard -- "${patterns[@]}" |
    xargs -0 --no-run-if-empty "$@" || exit_status=1
}

# Usage: run_python_tool PATTERNS TOOL ARGUMENT...
run_python_tool() {
  if [[ -d $python_tools ]]; then
    run_on_files "$1" "$python_tools/$2" "${@:3}"
  else
    echo "Skipping $2: $python_tools does not exist" >&2
  fi
}

if [[ ${1:-} == --format ]]; then
  run_on_files '*.cpp *.h' clang-format-19 -i
  run_python_tool '*.py' ruff check --quiet --select I --fix
  run_python_tool '*.py' ruff format --quiet
else
  run_on_files '*.cpp *.h' clang-format-19 --dry-run --Werror
  run_on_files '*.sh .ci/run' shellcheck
  run_python_tool '*.py' ruff format --check
  run_python_tool '*.py' ruff check
  run_python_tool '*.py :!*/test_*.py :!*/conftest.py' mypy
  # Clang reports a deprecation inside the std::stable_sort of libstdc++ 12. GCC checks all others.
  run_on_files '*.cpp' -n 1 -P "${JOBS:-$(nproc)}" \
    clang-tidy-19 -p build/release --quiet --extra-arg=-Wno-unknown-warning-option \
    --extra-arg=-Wno-deprecated-declarations --extra-arg=-fno-caret-diagnostics
fi
exit "$exit_status"
