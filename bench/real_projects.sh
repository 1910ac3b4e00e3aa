#!/bin/bash
# Runs ninja_project.py on some of Debian 12's projects, which it first fetches into FOLDER.
#
#     real_projects.sh FOLDER PROJECT[,PROJECT...] [OPTION...] [ROW...]
#     real_projects.sh /var/tmp/real glib,bullet cold:ninja cold:kiln edit:ninja edit:kiln
#
# The projects are glib, openttd, bullet and llvm, of which it builds llvm-as. The options and rows are
# ninja_project.py's. It needs cmake, meson, ninja, dpkg-dev, libffi-dev and libpcre2-dev.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2,8s/^# \{0,1\}//p' "$0" >&2 && exit 2; }
bench=$(dirname "$(realpath "$0")")
mkdir -p "$1"
top=$(realpath "$1") projects=$2
shift 2
export SOURCE_DATE_EPOCH=1700000000

# fetch PACKAGE FOLDER sets $source.
fetch() {
    source=$top/$2
    [ ! -d "$source" ] || return 0
    mkdir -p "$top/apt/lists/partial"
    echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian bookworm main" \
        >"$top/apt/sources.list"
    local apt=(apt-get -qq -o "Dir::Etc::SourceList=$top/apt/sources.list" -o Dir::Etc::SourceParts=none
        -o "Dir::State::Lists=$top/apt/lists" -o "Dir::Cache=$top/apt")
    (cd "$top" && "${apt[@]}" update && "${apt[@]}" source "$1" >/dev/null)
}

status=0
for project in ${projects//,/ }; do
    more=()
    case $project in
    glib)
        fetch glib2.0 glib2.0-2.74.6
        edit=gio/gfileicon.c header=glib/gtypes.h
        configure="meson setup \$BUILD $source --wrap-mode=nodownload -Dselinux=disabled -Dlibmount=disabled -Dnls=disabled"
        ;;
    openttd)
        fetch openttd openttd-13.0
        edit=src/signs.cpp header=src/stdafx.h
        configure="cmake -G Ninja -S $source -B \$BUILD -DOPTION_DEDICATED=ON -DCMAKE_BUILD_TYPE=Debug"
        ;;
    bullet)
        fetch bullet bullet-3.24+dfsg
        edit=src/BulletDynamics/Dynamics/btRigidBody.cpp header=src/LinearMath/btScalar.h
        configure="cmake -G Ninja -S $source -B \$BUILD -DCMAKE_BUILD_TYPE=Release -DBUILD_SHARED_LIBS=ON \
            $(printf -- '-DBUILD_%s=OFF ' EXTRAS BULLET2_DEMOS CPU_DEMOS OPENGL3_DEMOS UNIT_TESTS)"
        ;;
    llvm)
        fetch llvm-toolchain-15 llvm-toolchain-15-15.0.6
        edit=llvm/lib/Support/Path.cpp header=llvm/include/llvm/ADT/StringRef.h more=(--target llvm-as)
        configure="cmake -G Ninja -S $source/llvm -B \$BUILD -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_FLAGS_RELEASE=-DNDEBUG \
            -DLLVM_TARGETS_TO_BUILD= $(printf -- '-DLLVM_INCLUDE_%s=OFF ' TESTS BENCHMARKS EXAMPLES)"
        ;;
    *) echo "there is no project $project" >&2 && exit 2 ;;
    esac
    echo "== $project"
    # It goes on if files differ, which that reports.
    "$bench/ninja_project.py" --folder "$top/$project" --configure "$configure" --edit "$source/$edit" \
        --header "$source/$header" "${more[@]}" "$@" || status=1
done
exit $status
