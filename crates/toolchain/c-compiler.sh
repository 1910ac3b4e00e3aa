#!/usr/bin/env bash
# Makes a C and C++ compiler for wasm32-wasip1 that Cargo's build scripts can call, from the clang
# inside Zig and a sysroot. It writes `clang`, `clang++`, `ar` and their supporting files in DIR.
#
# A task cannot unwind its stack. Much code uses `throw` or `longjmp` only on errors, so here both
# compile, and end the task with a message if they are ever reached.
#
#   c-compiler.sh DIR ZIG SYSROOT
set -euo pipefail

cd "${1:?usage: c-compiler.sh DIR ZIG SYSROOT}"
zig=$2 sysroot=$3

wrap() {
  printf '#!/bin/sh\nexec "%s" %s\n' "$zig" "$2" > "$1"
  chmod +x "$1"
}
# WASI lacks these four, and its C library can imitate them if it is asked to.
emulated=$(printf -- '-D_WASI_EMULATED_%s ' SIGNAL MMAN PROCESS_CLOCKS GETPID)
common="--target=wasm32-wasip1 --sysroot=\"$sysroot\" -resource-dir \"$sysroot\""
common+=" -isystem \"$PWD/include\" -msimd128 $emulated"
# Debug information and `__FILE__` name files, so these folders' names would otherwise be in the
# module. Kiln sets the three variables. Where two folders match, the later one counts.
for folder in KILN_WORKSPACE=. KILN_CARGO_HOME=/cargo KILN_TARGET_FOLDER=target; do
  common+=" \${${folder%=*}:+\"-ffile-prefix-map=\$$folder\"}"
done
common+=" \"-ffile-prefix-map=$sysroot=/sysroot\" \"-ffile-prefix-map=$PWD=/compiler\""
wrap clang "clang $common \"\$@\""
wrap clang++ "clang --driver-mode=g++ $common \"\$@\" -fexceptions -fignore-exceptions"
wrap ar 'ar "$@"'

mkdir -p include
cat > include/setjmp.h <<'C'
#ifndef _SETJMP_H
#define _SETJMP_H
typedef long long jmp_buf[1], sigjmp_buf[1];
#define setjmp(buffer) ((void)(buffer), 0)
#define _setjmp setjmp
#define sigsetjmp(buffer, mask) setjmp(buffer)
#define _longjmp longjmp
#define siglongjmp longjmp
#ifdef __cplusplus
extern "C"
#endif
__attribute__((noreturn)) void longjmp(jmp_buf buffer, int value);
#endif
C
./clang -O2 -c -x c - -o unwind.o <<'C'
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
void *__cxa_allocate_exception(size_t size) { return malloc(size); }
void __cxa_free_exception(void *exception) { free(exception); }
void __cxa_throw(void *exception, void *type, void *destructor) {
  fputs("C++ code threw an exception, which cannot be caught in a task\n", stderr);
  abort();
}
__attribute__((weak)) void longjmp(jmp_buf buffer, int value) {
  fputs("C code called longjmp, which cannot work in a task\n", stderr);
  abort();
}
C
rm -f libno-unwinding.a
./ar rcs libno-unwinding.a unwind.o
