#!/usr/bin/env bash
# Compiles CPython for wasm32-wasip1, from the source that Debian keeps. It leaves in DIR:
#
#   include/  the headers
#   lib/      static libraries, with every extension module that WASI can have
#   stdlib/   the standard library, as bytecode
#
#   cpython.sh DIR CLANG AR ZIG
#
# The result is the same bytes whatever DIR is called.
set -euo pipefail

out=${1:?usage: cpython.sh DIR CLANG AR ZIG} clang=$2 ar=$3 zig=$4
jobs=${CARGO_BUILD_JOBS:-$(nproc)}
for tool in apt-get cc make xz sha256sum; do
  command -v $tool > /dev/null || { echo "\`$tool\` is not installed" >&2; exit 1; }
done

# A build that was killed leaves its folder, and perhaps a compiler that still writes there. So each
# build has a folder of its own.
rm -rf "$out"/{work.*,include,lib,stdlib} 2> /dev/null || true
work=$(mktemp -d "$out/work.XXXXXX")
cd "$work"
trap 'status=$?; [ $status = 0 ] || tail -n 30 "$work/log" >&2; rm -rf "$work"' EXIT
exec 3> log
quietly() { "$@" >&3 2>&3; }

# apt gets its own lists, so this needs no root and changes nothing on the machine.
mkdir -p apt/{lists/partial,cache,parts}
echo 'deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]' \
  'http://deb.debian.org/debian trixie main' > apt/sources.list
apt=(apt-get -qq -o "Dir::Etc::SourceList=$work/apt/sources.list" -o "Dir::Cache=$work/apt/cache"
  -o "Dir::Etc::SourceParts=$work/apt/parts" -o "Dir::State::Lists=$work/apt/lists")
quietly "${apt[@]}" update
quietly "${apt[@]}" source --download-only --tar-only python3.13 zlib
unpack() {
  quietly sha256sum --check <<< "$3  $2"
  mkdir "$1"
  tar -xf "$2" -C "$1" --strip-components=1
}
unpack source python3.13_3.13.5.orig.tar.xz \
  93e583f243454e6e9e4588ca2c2662206ad961659863277afcdb96801647d640
unpack zlib zlib_1.3.dfsg+really1.3.1.orig.tar.gz \
  60dd315c07f616887caa029408308a018ace66e3d142726a97db164b3b8f69fb

# Nothing in the caller's environment may change the result.
mkdir bin native wasm
ln -s "$clang" bin/wasi-clang
ln -s "$ar" bin/wasi-ar
printf '#!/bin/sh\nexec "%s" wasm-ld "$@"\n' "$zig" > bin/wasm-ld
chmod +x bin/wasm-ld
clean() {
  quietly env -i "PATH=$work/bin:$PATH" "HOME=$work" LC_ALL=C SOURCE_DATE_EPOCH=1749650000 \
    PYTHONHASHSEED=0 "$@"
}

# A cross-build needs a native Python of the same version. It does little, so it is not optimised.
options=(--disable-test-modules --without-ensurepip --with-pkg-config=no)
cd native
clean ../source/configure "${options[@]}" OPT=-O0
clean make -j "$jobs" python pybuilddir.txt

cd ../zlib
clean wasi-clang -O2 -c adler32.c crc32.c deflate.c inf{back,fast,late,trees}.c trees.c zutil.c
clean wasi-ar rcs libz.a ./*.o

# At the default limit on recursion in C, deep data overflows a task's stack of 1 MiB, which kills
# the task. At this one it raises RecursionError.
cd ../wasm
sed -i -E 's/^#  define Py_C_RECURSION_LIMIT .*/#  define Py_C_RECURSION_LIMIT 1500/' \
  ../source/Include/cpython/pystate.h
# The loop that runs bytecode has a hook for Emscripten's signals. guest/backtrace.c uses it.
sed -i -E 's/^(#define _Py_CHECK_EMSCRIPTEN_SIGNALS_PERIODICALLY\(\))$/\
extern unsigned steps_to_sample; void sample_backtrace(void);\
\1 if (--steps_to_sample == 0) sample_backtrace()/' ../source/Include/internal/pycore_emscripten_signal.h
# Hashes have 64 bits, as on Linux, so `hash` and the order of a set are Linux's. Aligning them to
# eight bytes would only make each string larger.
change() { sed -i -E "$2" "../source/$1"; }
change Include/pyport.h 's/^(#define SIZEOF_PY_U?HASH_T) .*/\1 8/
  s/^typedef Py_ssize_t (Py_hash_t);/typedef int64_t \1 __attribute__((aligned(4)));/
  s/^typedef size_t (Py_uhash_t);/typedef uint64_t \1 __attribute__((aligned(4)));/'
change Include/cpython/pyhash.h 's/(define PyHASH_BITS) 31/\1 61/; s/\(size_t\)1 <</(uint64_t)1 <</'
change Include/internal/pycore_pyhash.h '/sizeof\(x\) == sizeof\(Py_hash_t\)/d'
change Objects/setobject.c 's/size_t perturb/Py_uhash_t perturb/'
change Objects/typeobject.c '/^(slot_tp_hash|wrap_hashfunc)\(/,/^}/ {
  s/Py_ssize_t h/Py_hash_t h/; s/(PyLong_(As|From))Ssize_t/\1LongLong/ }'
change Python/bltinmodule.c '/^builtin_hash\(/,/^}/ s/FromSsize_t/FromLongLong/'
change Python/sysmodule.c 's/FromSsize_t(\(_PyHASH_MODULUS)/FromLongLong\1/'
change Modules/_randommodule.c 's/FromSize_t\(\(size_t\)hash/FromUnsignedLongLong(hash/'
# The two numbers are 2**61 - 1, and the inverse of 10 modulo that, in base 10**9.
change Modules/_decimal/_decimal.c '/^_dec_hash\(/,/^}/ {
  s/_PyHASH_BITS == 31/_PyHASH_BITS == 61/; s/0, 10, 2, 2,/0, 19, 3, 3,/; s/mpd_qget_ssize/mpd_qget_i64/
  s/ p_data\[2\] = .*/ p_data[3] = {213693951, 305843009, 2};/
  s/ inv10_p_data\[2\] = .*/ inv10_p_data[3] = {292324556, 75258708, 2};/ }'
# In packed data, a `long`, a size and a pointer have 64 bits too.
change Modules/_struct.c "/^static const formatdef native_table/,/^}/ {
  s/(\{'[ln]',).*/\1 8, 8, nu_longlong, np_longlong},/
  s/(\{'[LNP]',).*/\1 8, 8, nu_ulonglong, np_ulonglong},/ }"
change Modules/arraymodule.c 's/sizeof\(long\)/8/; /^static const struct arraydescr descriptors/,/^}/ {
  s/ l_/ q_/g; s/ LL_/ QQ_/g }'
change Objects/memoryobject.c "/^(get_native_fmtchar|(un)?pack_single|unpack_cmp)\(/,/^}/ s/^    switch \((fmt(\[0\])?)\)/\
    switch (\1 == 'l' || \1 == 'n' ? 'q' : \1 == 'L' || \1 == 'N' || \1 == 'P' ? 'Q' : \1)/"
clean ../source/configure "${options[@]}" --host=wasm32-wasip1 "--build=$(../source/config.guess)" \
  --with-build-python=../native/python --with-pymalloc --prefix=/python --with-hash-algorithm=siphash13 \
  CONFIG_SITE=../source/Tools/wasm/config.site-wasm32-wasi ac_cv_func_memfd_create=no \
  'CC=wasi-clang -B../bin' AR=wasi-ar 'OPT=-DNDEBUG -O3' \
  ZLIB_CFLAGS=-I../zlib ZLIB_LIBS=../zlib/libz.a CPPFLAGS=-I../zlib LDFLAGS=-L../zlib
libraries=(libpython3.13.a Modules/_decimal/libmpdec/libmpdec.a Modules/expat/libexpat.a
  Modules/_hacl/libHacl_Hash_SHA2.a)
clean make -j "$jobs" "${libraries[@]}"

cd ..
mkdir "$out/lib"
cp -r source/Include "$out/include"
cp wasm/pyconfig.h "$out/include"
(cd wasm && cp "${libraries[@]}" ../zlib/libz.a "$out/lib")

# One process compiles the files in order of name, since bytecode depends on what came before it.
rm -r source/Lib/{test,idlelib,tkinter,turtledemo,turtle.py,ensurepip,venv,pydoc_data,_pyrepl}
clean native/python -S -B - source/Lib "$out/stdlib" <<'PYTHON'
import os, sys
from importlib._bootstrap_external import _code_to_hash_pyc

source, out = sys.argv[1:]
paths = [os.path.join(folder, name) for folder, _, names in os.walk(source) for name in names]
for path in sorted(os.path.relpath(it, source) for it in paths if it.endswith(".py")):
    with open(os.path.join(source, path), "rb") as file:
        code = compile(file.read(), f"/python/{path}", "exec")
    os.makedirs(os.path.dirname(os.path.join(out, path)), exist_ok=True)
    with open(os.path.join(out, path + "c"), "wb") as file:
        file.write(_code_to_hash_pyc(code, bytes(8), checked=False))
PYTHON
cp source/LICENSE "$out/stdlib/LICENSE"
