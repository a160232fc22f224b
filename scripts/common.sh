# Functions that the scripts share. Sourcing this file changes to the repository root.
# shellcheck shell=bash

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# The Python package is built for Debian's interpreter, whichever python3 is first in PATH.
# shellcheck disable=SC2034 # Used by the scripts that source this file.
readonly PYTHON=/usr/bin/python3

print_stage() { printf '\n== %s [%d s]\n' "$1" "$SECONDS"; }

# get_job_count [STAGE_COUNT]: prints HULMESH_JOBS, or else the core count limited to one job per
# 1.5 GiB of the available memory, which STAGE_COUNT concurrent stages share.
# shellcheck disable=SC2120 # Only scripts/test passes the argument.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk -v job_kib=$((1572864 * ${1:-1})) \
    '/^MemAvailable:/ { print int($2 / job_kib) + ($2 < job_kib) }' /proc/meminfo)
  echo "${HULMESH_JOBS:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# install_packages build|package|test: installs the missing packages of scripts/packages.txt.
install_packages() {
  local package scope missing=()
  while read -r package scope; do
    [[ -z $package || $package == \#* || (-n $scope && $scope != "$1" && $1 != test) ]] && continue
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
      missing+=("$package")
  done <scripts/packages.txt
  ((${#missing[@]} > 0)) || return 0
  print_stage "Installing ${missing[*]}"
  if ((EUID == 0)); then
    scripts/install_as_root "${missing[@]}"
  else
    sudo scripts/install_as_root "${missing[@]}"
  fi
}

# install_conda_environment NAME PACKAGE...: prints the prefix of an environment of conda-forge
# packages in the user's cache, and creates it first if necessary. Requires micromamba.
install_conda_environment() {
  local prefix="${XDG_CACHE_HOME:-$HOME/.cache}/hulmesh/$1"
  shift
  if [[ $(cat "$prefix/requested_packages" 2>/dev/null) != "$*" ]]; then
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$@" >&2 || return
    echo "$*" >"$prefix/requested_packages"
  fi
  echo "$prefix"
}

# configure_build DIRECTORY [CMAKE_ARGUMENT...]
configure_build() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING \
    --no-warn-unused-cli "${@:2}" >/dev/null
}

# run_build DIRECTORY [TARGET...]: compiles at a low priority, since tests may run concurrently.
run_build() { nice -n 19 ninja -C "$1" -j "$(get_job_count)" "${@:2}"; }
