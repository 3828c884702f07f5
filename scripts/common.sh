# shellcheck shell=bash
# What the scripts share. Sourcing it moves to the root of the checkout.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

jobs=${JOBS:-$(nproc)}
# What every checkout may reuse.
export STRAKE_CACHE=${STRAKE_CACHE:-${XDG_CACHE_HOME:-~/.cache}/strake}
# For the interpreter that packages.txt installs.
with_python=(-DSTRAKE_PYTHON=ON -DPython_EXECUTABLE=/usr/bin/python3)

say() { printf '\n== %s\n' "$*"; }

fail() {
  printf '%s: %s\n' "${0##*/}" "$*" >&2
  exit 1
}

# Prints the packages of a group in packages.txt, and of the groups above it.
packages_of() {
  awk -v last="[$1]" '/^\[/ { if (seen) exit; seen = ($1 == last); next } /^[a-z]/ { print $1 }' \
    scripts/packages.txt
}

# Installs those of a group's packages that are missing.
install_packages() {
  local package missing=() as_root=()
  if ! command -v apt-get >/dev/null; then
    say "This is not Debian, so it is up to you to install: $(packages_of "$1" | xargs)"
    return
  fi
  for package in $(packages_of "$1"); do
    dpkg-query --show --showformat='${db:Status-Status}\n' "$package" 2>/dev/null |
      grep -qx installed || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  say "Installing ${missing[*]}"
  if ((EUID != 0)); then
    command -v sudo >/dev/null || fail "run this as root first: apt-get install ${missing[*]}"
    as_root=(sudo)
  fi
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --yes --no-install-recommends "${missing[@]}"
}

# conda_install PREFIX PACKAGE...: one at a time, since the gate's stages share micromamba's cache.
conda_install() {
  flock scripts/packages.txt micromamba create --yes --quiet --prefix "$1" --channel conda-forge "${@:2}"
}

# configure FOLDER [CMAKE_OPTION...]
configure() { CMAKE_GENERATOR=${CMAKE_GENERATOR:-Ninja} cmake -S . -B "$@" --log-level=WARNING >/dev/null; }

# build FOLDER [TARGET...]: at a low priority, since a real server may run beside it.
build() {
  local folder=$1
  shift
  nice cmake --build "$folder" --parallel "$jobs" --target "${@:-all}"
}

# Builds the programs and all tests, with the sanitizers in $SANITIZE. Sets $folder.
build_tests() {
  local options=(-DSTRAKE_TESTS=ON)
  folder=build
  if [[ -n ${SANITIZE:-} ]]; then
    folder=build-${SANITIZE%%,*}
    options+=(-DSTRAKE_SANITIZE="$SANITIZE" -DCMAKE_CXX_FLAGS_RELEASE=-O1)
  fi
  # The interpreter is not built with ThreadSanitizer, which would then miss its locks.
  [[ ${SANITIZE:-} == thread ]] || options+=("${with_python[@]}")
  say "Building in $folder"
  configure "$folder" "${options[@]}"
  build "$folder"
}

export_sanitizer_options() {
  export ASAN_OPTIONS=detect_stack_use_after_return=1:hard_rss_limit_mb=4096
  export UBSAN_OPTIONS=print_stacktrace=1
  # By default each process waits a second at exit, and one test runs hundreds in turn.
  export TSAN_OPTIONS=halt_on_error=1:second_deadlock_stack=1:atexit_sleep_ms=50
}

# Only those that still run: the id of one that has ended may have passed to another process.
end_jobs() {
  jobs -pr | xargs -r kill -KILL 2>/dev/null || true
  wait 2>/dev/null
}

# Sets $scratch to a new folder. At exit, background jobs are ended and the folder is removed.
make_scratch() {
  scratch=$(mktemp -d -t strake-XXXXXX)
  trap 'end_jobs; rm -rf "$scratch"' EXIT
}

# await PROCESS CONDITION...: waits until the condition holds, and is false if the process ends first.
await() {
  local process=$1
  shift
  until "$@"; do
    kill -0 "$process" 2>/dev/null || return 1
    sleep 0.05
  done
}

# start_server FOLDER HOST:PORT [FLAG...]: returns once it is ready. Sets $server and $STRAKE_URL.
start_server() {
  : >"$scratch/server.log"
  strake serve "$1" --listen "$2" --memory 1GiB "${@:3}" 2>>"$scratch/server.log" &
  server=$!
  await "$server" grep -qw ready "$scratch/server.log" || fail "$(<"$scratch/server.log")"
  STRAKE_URL=$(strake url "$1")
  export STRAKE_URL
}

# start_cluster FOLDER: on the first free ports from $PORT on, until this script exits. It needs
# make_scratch, and sets $STRAKE_URL.
start_cluster() {
  local port=${PORT:-$((27400 + RANDOM % 30 * 15))} port_in_use=17
  cluster=$1
  trap 'strake cluster stop "$cluster" || true; end_jobs; rm -rf "$scratch"' EXIT
  until strake cluster start "$cluster" --port "$port" --memory 1GiB; do
    (($? == port_in_use)) || fail "the cluster did not start"
    port=$((port + 15))
  done
  STRAKE_URL=$(strake url "$cluster")
  export STRAKE_URL
}
