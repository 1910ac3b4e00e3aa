#!/bin/bash
# Builds Debian 12's GLib, OpenTTD and llvm-as cold, and compares the files with Ninja's.
#
#     real_projects.sh FOLDER             fetches them into FOLDER, and builds each with Ninja
#     real_projects.sh FOLDER KILN...     then builds each with those programs in turn, on new local clusters
#
# It needs cmake, meson, ninja and libpcre2-dev. The last line is the total of the builds' seconds.
set -euo pipefail
bench=$(dirname "$(realpath "$0")")
mkdir -p "$1"
top=$(realpath "$1")
shift
export CC=cc CXX=c++ SOURCE_DATE_EPOCH=1700000000

fetch() {
    mkdir -p "$top/apt/lists/partial"
    echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian bookworm main" \
        >"$top/apt/sources.list"
    local apt=(apt-get -qq -o "Dir::Etc::SourceList=$top/apt/sources.list" -o Dir::Etc::SourceParts=none
        -o "Dir::State::Lists=$top/apt/lists" -o "Dir::Cache=$top/apt")
    (cd "$top" && "${apt[@]}" update && "${apt[@]}" source glib2.0 openttd llvm-toolchain-15 >/dev/null)
}

# The arguments are for ninja_project.py. It goes on if files differ, which that reports.
build_all() {
    local status=0
    project() { "$bench/ninja_project.py" --edit none --folder "$top/$1" --configure "${@:2}" || status=1; }
    project glib "meson setup \$BUILD $top/glib2.0-2.74.6 --wrap-mode=nodownload -Dselinux=disabled \
        -Dlibmount=disabled -Dnls=disabled" "$@"
    project openttd "cmake -G Ninja -S $top/openttd-13.0 -B \$BUILD -DOPTION_DEDICATED=ON -DCMAKE_BUILD_TYPE=Debug" "$@"
    project llvm "cmake -G Ninja -S $top/llvm-toolchain-15-15.0.6/llvm -B \$BUILD -DCMAKE_BUILD_TYPE=Release \
        -DCMAKE_CXX_FLAGS_RELEASE=-DNDEBUG -DLLVM_TARGETS_TO_BUILD= -DLLVM_INCLUDE_TESTS=OFF \
        -DLLVM_INCLUDE_BENCHMARKS=OFF -DLLVM_INCLUDE_EXAMPLES=OFF" --target llvm-as "$@"
    return $status
}

with_kiln() (
    export KILN_CLUSTER=$top/run/cluster XDG_CACHE_HOME=$top/run/cache XDG_STATE_HOME=$top/run/state
    trap '"$1" cluster down >/dev/null 2>&1; rm -rf "$top/run"' EXIT
    "$1" cluster up --native --nodes 3 --disk-budget 60GiB >/dev/null 2>&1
    build_all --kiln "$1" --cluster "$KILN_CLUSTER" cold:kiln
)

[ -d "$top/openttd-13.0" ] || fetch
{
    [ $# -gt 0 ] || build_all --cluster none cold:ninja
    for kiln in "$@"; do with_kiln "$(realpath "$kiln")"; done
} | awk '{ print; fflush() } $3 == "\"s\":" { total += $4 } END { print total " s in all" }'
