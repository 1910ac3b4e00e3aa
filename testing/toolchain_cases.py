#!/usr/bin/env python3
"""Compares `kiln ninja` with Ninja on compiles and links that have gone wrong in other build caches.

usage: toolchain_cases.py KILN [NAME...|--gcc]      (--list prints the names)

A case is a list of builds, each after some edits. The list runs under Ninja, and then under Kiln at the same
path. Each build must give the same exit code, the same files in the whole project, and the same output from
the case's probe, which is usually the program. After each of Kiln's builds, neither tool may have work left.
Kiln is given `--strategy remote`. Unless a case says otherwise, no step may fall back to this machine, and a last
build in a new build folder must give the same files again, and run only the steps that are not allowed on the cluster.
Those checks read the output of --explain and --json.

If KILN_CLUSTER is set, it must run native programs. If not, the script starts one node.
Needs ninja, cmake, gcc, g++, binutils, clang with its sanitizers, lld, LLVM's tools, make, ccache, distcc and nasm.
--gcc runs the cases that need only Ninja, GCC and binutils, as CI does.
Exit 0: all hold. 1: some do not. 2: could not try.
"""

import concurrent.futures
import fnmatch
import hashlib
import inspect
import json
import os
import re
import shutil
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TIMEOUT_S, FIRST_TIMEOUT_S = 240, 1800
TICK_S = 0.03  # Long enough for Ninja to see that one file is newer than another.
AT_ONCE = 8
BOOKKEEPING = ("*/.ninja_*", "*/.kiln*")
# These differ between two runs of Ninja itself, so only their presence is compared.
UNSTABLE = ("*.gch", "*.pch", "*/CMakeFiles/CMake*.log", "*/CMakeConfigureLog.yaml")
# How `--explain` says that a step did not stay on the cluster.
FELL_BACK = re.compile(r".* runs here: .*")
OTHER_TOOLS = re.compile(r"cmake|clang|lld|llvm|ccache|distcc|nasm|precompiled")
CASES = {}


class Trouble(Exception):
    """The case itself is broken, or a tool is missing."""


class Broken(Exception):
    """Kiln broke a promise that needs no comparison."""


def case(unstable=(), ignored=(), stays=True, reused=True):
    """unstable: files whose bytes are not compared. ignored: files that are not compared at all.
    stays: no step may fall back, or be kept from the cluster. One that needs a file which is not sent may do either.
    reused: a new build folder must run nothing there."""

    def add(function):
        CASES[function.__name__.replace("_", "-")] = (function, unstable, ignored, stays, reused)

    return add


def matches(name, patterns):
    return any(fnmatch.fnmatch(name, it) for it in patterns)


class Project:
    """One run of one case, by one tool. Sources are in `root`, and `outside` is no part of the project."""

    def __init__(self, top, by_kiln, unstable, ignored, stays):
        self.root, self.outside, self.by_kiln = top / "game", top.parent / f"{top.name}-sdk", by_kiln
        self.unstable, self.ignored, self.stays = UNSTABLE + unstable, BOOKKEEPING + ignored, stays
        self.env, self.seen, self.setup = dict(ENV), [], "true"
        self.probe = "./app"  # Runs in the build folder after each build that succeeds.
        self.slips = []  # Kiln's needless work, which is reported if all else holds.
        self.before = ""  # Shell commands to run before the tool.
        self.kiln_args = ""
        for folder in (self.root, self.outside):
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(parents=True)

    def run(self, command, folder=".", timeout_s=TIMEOUT_S):
        return subprocess.run(["bash", "-c", command], cwd=self.root / folder, env=self.env, timeout=timeout_s,
                              stdin=subprocess.DEVNULL, capture_output=True, encoding="latin-1")

    def sh(self, command):
        time.sleep(TICK_S)
        done = self.run(command)
        if done.returncode:
            raise Trouble(f"{command!r} failed: {(done.stdout + done.stderr)[-400:]}")

    def write(self, files):
        time.sleep(TICK_S)
        for name, text in files.items():
            path = self.root / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(text if isinstance(text, bytes) else text.encode())
            if path.read_bytes().startswith(b"#!"):
                path.chmod(0o755)

    def ninja(self, *lines):
        """A hand-written build file. Its paths are relative to the build folder."""
        self.write({"graph.ninja": RULES + "\n".join(lines) + "\n"})
        self.setup = "mkdir -p build && cp graph.ninja build/build.ninja"
        self.sh(self.setup)

    def cmake(self, options, *lines, languages="C"):
        head = ("cmake_minimum_required(VERSION 3.20)", f"project(game {languages})")
        self.write({"CMakeLists.txt": "\n".join(head + lines) + "\n"})
        self.setup = f"cmake -G Ninja -S . -B build {options}"
        self.sh(self.setup)

    def files(self):
        found = {}
        for folder, folders, files in os.walk(self.root):
            for path in (Path(folder, it) for it in folders + files):
                name, mode = str(path.relative_to(self.root)), path.lstat().st_mode
                if matches(name, self.ignored):
                    continue
                if stat.S_ISLNK(mode):
                    content = os.readlink(path)
                elif stat.S_ISREG(mode) and not matches(name, self.unstable):
                    content = hashlib.sha256(path.read_bytes()).hexdigest()[:12]
                else:
                    content = ""
                found[name] = f"{stat.filemode(mode)} {content}"
        return found

    def build(self, edits=None, gives=None, fails=False, blind=False, prints=None, must_reuse=False):
        """gives: what the probe must print, and fails: what Ninja must do, so that a broken case cannot hold.
        blind: neither tool can see this edit, so every step is made stale. Kiln must not reuse an old result.
        prints: a pattern. The parts of the steps' output that match it are compared."""
        self.write(edits or {})
        if blind:
            self.sh("rm build/.ninja_log")
        tool = f"{KILN} ninja --explain --strategy remote --upload '**' --drop-env {self.kiln_args}" if self.by_kiln else "ninja"
        command = f"{self.before}\n{tool} -C build"
        done = self.run(command + (" --json" if must_reuse and self.by_kiln else ""))
        said = done.stdout + done.stderr
        seen = {"exit code": done.returncode, **self.files()}
        if prints:
            seen["printed"] = sorted(re.findall(prints, done.stdout))
        if self.by_kiln and done.returncode == 0:
            if self.stays:
                self.slips += FELL_BACK.findall(done.stderr)
            if must_reuse:
                report = json.loads(done.stdout.splitlines()[-1])
                if self.stays and not report["remote"] or report["ran"] != report["steps"] - report["remote"]:
                    self.slips.append(f"a new build folder ran steps again: {report}")
            if "no work to do" not in self.run("ninja -C build -n").stdout:
                raise Broken("Ninja has work after Kiln: " + self.run("ninja -C build -n -d explain").stderr[:300])
            again = self.run(command + " --json")
            if again.returncode or json.loads(again.stdout.splitlines()[-1])["ran"]:
                raise Broken(f"Kiln has work after Kiln: {(again.stdout + again.stderr)[-300:]}")
        if done.returncode == 0:
            probed = self.run(self.probe, "build")
            seen["probe"] = (probed.returncode, probed.stdout.strip(), probed.stderr.strip())
        if not self.by_kiln:
            if bool(done.returncode) != fails or prints and not seen["printed"]:
                raise Trouble(f"Ninja exited with {done.returncode}: {said[-600:]}")
            if not fails and (seen["probe"][0] or gives is not None and seen["probe"][1] != str(gives)):
                raise Trouble(f"after Ninja, the probe gave {seen['probe']}, not {gives!r}")
        self.seen.append((seen, said))

    def build_afresh(self):
        self.sh(f"rm -r build && {self.setup}")
        self.build(must_reuse=True)


RULES = """\
cc = gcc
rule sh\n  command = $cmd
rule cc\n  command = $cc $flags -MD -MF $out.d -c $in -o $out\n  depfile = $out.d\n  deps = gcc
rule link\n  command = $cc $in -o $out $flags
"""


def edge(rule, outputs, inputs, **variables):
    """In its variables, @OUT@ is its output."""
    return f"build {outputs}: {rule} {inputs}" + "".join(f"\n  {k} = {v}".replace("@OUT@", outputs) for k, v in variables.items())


def sh(outputs, inputs, command, **variables):
    """An edge with a command of its own, written as the shell will see it."""
    return edge("sh", outputs, inputs, cmd=command.replace("$", "$$"), **variables)


def main_c(value="value()", before="int value(void);"):
    return f'{before}\nint printf(const char *, ...);\nint main(void) {{ printf("%d\\n", {value}); }}\n'


def v(number):
    return {"v.h": f"#define V {number}\n"}


TWO_FILES = {"main.c": main_c(), "value.c": '#include "v.h"\nint value(void) { return V; }\n', **v(1)}


def two_files(p, cc="gcc", flags="", link="", more=()):
    """A program of two sources, which prints the V of v.h."""
    p.write(TWO_FILES)
    p.ninja(f"cc = {cc}", edge("cc", "main.o", "../main.c", flags=flags), edge("cc", "value.o", "../value.c", flags=flags),
            edge("link", "app", "main.o value.o", flags=link), *more)


def edit_and_undo(p):
    for number in (1, 2, 1):
        p.build(v(number), gives=number)


# Files that a compiler or a linker writes beside its output.


@case(stays=False)
def side_outputs_gcc(p):
    """ccache 91"""
    two_files(p, flags="-O2 -g -fstack-usage -fcallgraph-info -save-temps=obj -fdump-tree-optimized "
                       "-Wa,-al=@OUT@.lst -aux-info @OUT@.protos")
    edit_and_undo(p)


@case(unstable=("*/main.json", "*/value.json"), stays=False)
def side_outputs_clang(p):
    """ccache 424 and 1466"""
    two_files(p, "clang", "-O2 -g -ftime-trace -fsave-optimization-record -MJ @OUT@.entry --serialize-diagnostics @OUT@.dia")
    edit_and_undo(p)


@case(unstable=("*.su", "*.ci"))
def side_outputs_of_an_lto_link(p):
    """ccache 1693"""
    flags = "-O2 -flto -frandom-seed=1 -fstack-usage -fcallgraph-info"
    two_files(p, flags=flags, link=flags)
    edit_and_undo(p)


@case(stays=False, reused=False)
def report_that_all_compiles_append_to(p):
    """ccache 1466, adapted"""
    p.unstable += ("*/opt.log",)
    two_files(p, flags="-O2 -fopt-info-all=opt.log")
    p.probe = "./app >/dev/null && sort opt.log | cksum"
    for number in (1, 2, 1):
        p.build(v(number))


@case(stays=False)
def linker_maps(p):
    """sccache 339, adapted"""
    links = [edge("link", f"app-{it}", "main.o value.o", flags=f"-fuse-ld={it} -Wl,-Map=@OUT@.map,--cref")
             for it in ("gold", "lld")]
    two_files(p, link="-Wl,-Map=app.map,--cref,--dependency-file=app.deps,--build-id", more=links)
    p.probe = "./app-gold >/dev/null && ./app-lld >/dev/null && ./app"
    edit_and_undo(p)


@case(stays=False, reused=False)
def debug_link_and_strip(p):
    p.write(TWO_FILES)
    p.cmake("-DCMAKE_BUILD_TYPE=RelWithDebInfo", "add_executable(app main.c value.c)",
            "add_custom_command(TARGET app POST_BUILD COMMAND objcopy --only-keep-debug app app.debug",
            "  COMMAND strip app COMMAND objcopy --add-gnu-debuglink=app.debug app)")
    edit_and_undo(p)


@case(reused=False)
def split_dwarf_and_dwp(p):
    """sccache 400"""
    two_files(p, flags="-g -gdwarf-4 -gsplit-dwarf", link="-fuse-ld=gold -Wl,--gdb-index",
              more=[sh("app.dwp", "app", "dwp -e app -o app.dwp")])
    edit_and_undo(p)


@case(stays=False)
def split_dwarf_from_thin_lto(p):
    flags = "-O1 -g -gsplit-dwarf -flto=thin"
    two_files(p, "clang", flags, flags + " -fuse-ld=lld")
    edit_and_undo(p)


# Dependency files.


@case()
def depfile_flags(p):
    """ccache 133, sccache 2321"""
    variants = {"wp": "-Wp,-MD,wp.d,-MT,wp.o", "mmd": "-MMD", "phony": "-MD -MP -MF phony.d",
                "quoted": "-MD -MQ quoted.o -MF quoted.d", "twin": "-MD -MFtwin.d"}
    p.write({**v(1), "main.c": main_c("a() + b() + c() + d() + e()", "int a(), b(), c(), d(), e();"),
             **{f"{it}.c": '#include "v.h"\nint NAME(void) { return V; }\n' for it in variants}})
    p.ninja(*(sh(f"{it}.o", f"../{it}.c", f"gcc -DNAME={name} {flags} -c ../{it}.c -o {it}.o", depfile=f"{it}.d")
              for name, (it, flags) in zip("abcde", variants.items())),
            edge("link", "app", "../main.c " + " ".join(f"{it}.o" for it in variants)))
    p.build(gives=5)
    p.build(v(2), gives=10)


@case()
def depfile_that_gcc_appends_to(p):
    """ccache 1723"""
    p.write(TWO_FILES)
    p.ninja(sh("value.o", "../value.c", "DEPENDENCIES_OUTPUT='value.d value.o' gcc -c ../value.c -o value.o",
               depfile="value.d", deps="gcc"), edge("link", "app", "../main.c value.o"))
    edit_and_undo(p)


@case()
def header_is_removed(p):
    """ccache 599"""
    two_files(p)
    p.build({"v.h": '#include "inner.h"\n#define V 1\n', "inner.h": "/* nothing */\n"}, gives=1)
    p.sh("rm inner.h")
    p.build(fails=True)
    p.build(v(1), gives=1)


@case(reused=False)
def show_includes_and_pdb(p):
    """clang-cl and lld-link, for Windows"""
    p.write({**v(1), "value.c": '#include "v.h"\n#pragma message("compiling value")\n'
                                "__declspec(dllexport) int value(void) { return V; }\n"})
    p.ninja(sh("value.obj", "../value.c", "clang --driver-mode=cl --target=x86_64-pc-windows-msvc /nologo /Z7 /Zl "
               "/Brepro /showIncludes /c /Fovalue.obj -- ../value.c", deps="msvc"),
            sh("value.dll", "value.obj", "lld-link /dll /noentry /debug /Brepro /out:value.dll value.obj"))
    p.probe = "ninja -t deps value.obj | tail -n +2; llvm-objdump -d value.dll | grep -o 'movl.*eax'"
    for number in (1, 2, 1):
        p.build(v(number), prints=r"compiling value|Note: including")


@case(stays=False)
def linker_depfile(p):
    p.write({**TWO_FILES, "limit.ld": "limit = 7;\n", "main.c": main_c("(int)(long)limit", "extern char limit[];")})
    p.ninja(sh("app", "../main.c", "gcc -no-pie -fno-pie -c ../main.c && gcc -no-pie main.o ../limit.ld -o app -fuse-ld=lld "
               "-Wl,--dependency-file=app.d", depfile="app.d", deps="gcc"))
    p.build(gives=7)
    p.build({"limit.ld": "limit = 8;\n"}, gives=8)
    p.build({"limit.ld": "limit = 7;\n"}, gives=7)


# What compilers print.


@case()
def coloured_diagnostics(p):
    """ccache 801 and 1446: a pipe gets no colours, and a reused step prints its warnings again"""
    two_files(p, "clang", "-Wall -fdiagnostics-color=always")
    for number in (1, 2, 1):  # The last is reused.
        p.build({"v.h": f"#warning look at {number}\n#define V {number}\n"}, gives=number, prints=r".*look at.*")


@case()
def warnings_that_are_not_utf8(p):
    """ccache 327, adapted"""
    two_files(p)
    for number in (1, 2, 1):
        p.build({"v.h": b"#warning caf\xe9 \x83\x51\x81\x5b\x83\x80\n#define V %d\n" % number}, prints=r".*caf.*")


@case()
def megabytes_of_errors(p):
    two_files(p, "clang", "-ferror-limit=0")
    p.build({"v.h": "".join(f"#error number {it} {'x' * 150}\n" for it in range(12000))}, fails=True, prints=r"error: number \d+")
    p.build(v(1), gives=1)


# Inputs that are in no depfile.


@case()
def sanitizer_ignore_lists(p):
    """ccache 174 and 330, sccache 843"""
    p.write({"main.c": main_c("add(2147483647)", "int add(int a) { return a + 1; }"), "a.txt": "", "b.txt": ""})
    flags = "-fsanitize=signed-integer-overflow -fsanitize-ignorelist=../a.txt -fsanitize-ignorelist=../b.txt"
    p.ninja("cc = clang", edge("cc", "main.o", "../main.c", flags=flags), edge("link", "app", "main.o", flags=flags))
    p.probe = "./app 2>&1 | grep -c 'runtime error'; true"
    p.build(gives=1)
    p.build({"b.txt": "fun:add\n"}, gives=0)
    p.build({"b.txt": "fun:sub\n"}, gives=1)


@case()
def specs_and_nested_response_files(p):
    """ccache 1006, adapted"""
    p.write({"main.c": main_c("A + B", ""), "game.specs": "*cpp:\n+ -DA=1\n\n", "outer.rsp": "-O1 @../flags/inner.rsp\n",
             "flags/inner.rsp": "'-DB=(5 + 5)'\n"})
    p.ninja(edge("cc", "main.o", "../main.c", flags="-specs=../game.specs @../outer.rsp"), edge("link", "app", "main.o"))
    p.build(gives=11)
    p.build({"game.specs": "*cpp:\n+ -DA=2\n\n"}, gives=12, blind=True)
    p.build({"flags/inner.rsp": "'-DB=(5 * 4)'\n"}, gives=22, blind=True)


@case(stays=False)
def incbin_and_assembler_include(p):
    """sccache 2700"""
    p.write({"main.c": main_c("blob[0] + extra", "extern char blob[]; extern int extra;"), "data/blob.bin": b"\x01",
             "data/extra.inc": ".set EXTRA, 10\n",
             "blob.s": '.include "extra.inc"\n.data\n.globl blob, extra\nblob: .incbin "blob.bin"\nextra: .long EXTRA\n'
                       '.section .note.GNU-stack,"",@progbits\n'})
    p.ninja(sh("blob.o", "../blob.s", "gcc -Wa,-I../data -c ../blob.s -o blob.o"), edge("link", "app", "../main.c blob.o"))
    p.build(gives=11)
    p.build({"data/blob.bin": b"\x02"}, gives=12, blind=True)
    p.build({"data/extra.inc": ".set EXTRA, 20\n"}, gives=22, blind=True)


@case(stays=False)
def linker_scripts_and_symbol_lists(p):
    p.write({"lib.c": "int a(void) { return 1; }\nint b(void) { return 2; }\n", "ld/exports.map": "{ global: a; local: *; };\n",
             "ld/order.txt": "a\nb\n", "ld/outer.ld": "INCLUDE inner.ld\n", "ld/inner.ld": "marker = 1;\n"})
    p.ninja(edge("cc", "lib.o", "../lib.c", flags="-fPIC -ffunction-sections"),
            edge("link", "lib.so", "lib.o", flags="-shared -fuse-ld=lld -L../ld ../ld/outer.ld "
                 "-Wl,--version-script=../ld/exports.map,--symbol-ordering-file=../ld/order.txt"))
    p.probe = "nm -n lib.so | grep -E ' (a|b|marker)$'"
    p.build()
    p.build({"ld/exports.map": "{ global: b; local: *; };\n"}, blind=True)
    p.build({"ld/order.txt": "b\na\n"}, blind=True)
    p.build({"ld/inner.ld": "marker = 2;\n"}, blind=True)


@case()
def length_of_a_lambdas_name_in_a_shared_clang_compile(p):
    source = ("#include <stdio.h>\ntemplate <class T> constexpr int size(T) { return sizeof __PRETTY_FUNCTION__; }\n"
              'int main() { auto f = [] {}; constexpr int n = size(f); printf("%d", n); }\n')
    p.write({"main.cc": source, ".kiln-remote": "--share\n"})
    # Under the second name, only what it looks for shows that it is clang.
    p.sh("ln -s $(which clang++) c++")
    for compiler in ("clang++", p.root / "c++"):
        p.ninja(f"rule cxx\n  command = {compiler} -std=c++17 -c $in -o $out", f"build main.o: cxx {p.root}/main.cc",
                edge("link", "app", "main.o"))
        p.build()


@case()
def shared_library_newly_shadows_an_archive(p):
    p.write(TWO_FILES)
    p.sh("mkdir libs && gcc -c value.c && ar rcs libs/libvalue.a value.o && rm value.o")
    p.ninja(edge("cc", "main.o", "../main.c"), edge("link", "app", "main.o", flags="-L../libs -lvalue '-Wl,-rpath,$$ORIGIN/../libs'"))
    p.build(gives=1)
    p.write(v(2))
    p.sh("gcc -shared -fPIC value.c -o libs/libvalue.so")
    p.build(gives=2, blind=True)
    p.sh("rm libs/libvalue.so")
    p.build(gives=1, blind=True)


@case(stays=False)
def overlay_for_headers_in_another_case(p):
    """How a Windows SDK is used on Linux"""
    overlay = {"version": 0, "case-sensitive": "false", "roots": [{"name": f"{p.root}/sdk", "type": "directory", "contents": [
        {"name": "Value.h", "type": "file", "external-contents": f"{p.root}/v.h"}]}]}
    p.write({**v(1), "main.c": main_c("V", "#include <VALUE.H>"), "overlay.yaml": json.dumps(overlay)})
    p.ninja("cc = clang", edge("cc", "main.o", "../main.c", flags=f"-w -ivfsoverlay ../overlay.yaml -I{p.root}/sdk"),
            edge("link", "app", "main.o"))
    edit_and_undo(p)


@case()
def source_is_a_symlink(p):
    """ccache 111"""
    p.write({**v(1), "real/v.h": "#define V 99\n", "real/main.c": main_c("V", '#include "v.h"'), "other/main.c": main_c("V + 10", '#include "v.h"')})
    p.sh("ln -s real/main.c main.c")
    p.cmake("-DCMAKE_BUILD_TYPE=Debug", "add_executable(app main.c)")
    p.build(gives=1)
    p.sh("ln -sf other/main.c main.c")
    p.build(gives=11, blind=True)


@case(stays=False)
def variables_that_compilers_read(p):
    """ccache 1022, adapted"""
    p.write({"one/v.h": "#define V 1\n", "two/v.h": "#define V 2\n",
             "main.c": '#include <v.h>\n#include <stdio.h>\nint main(void) { printf("%d %s\\n", V, __DATE__); }\n'})
    p.cmake("", "add_executable(app main.c)")
    p.env.update(CPATH=f"{p.root}/one", SOURCE_DATE_EPOCH="1000000000", LD_RUN_PATH="/opt/game/one")
    p.build(gives="1 Sep  9 2001")
    p.env.update(CPATH=f"{p.root}/two", SOURCE_DATE_EPOCH="1500000000", LD_RUN_PATH="/opt/game/two")
    p.build(gives="2 Jul 14 2017", blind=True)


# Link-time optimisation.


@case(ignored=("*/lto-cache/*",), stays=False, reused=False)
def thin_lto_cache_shared_by_links(p):
    flags = "-O2 -flto=thin -fuse-ld=lld -Wl,--thinlto-cache-dir=lto-cache"
    two_files(p, "clang", "-O2 -flto=thin", flags, [edge("link", f"app{it}", "main.o value.o", flags=flags) for it in range(4)])
    p.probe = "./app3 | cmp - <(./app) && ls lto-cache/llvmcache-* >/dev/null && ./app"
    edit_and_undo(p)


@case(stays=False)
def distributed_thin_lto(p):
    """llvm-project 75441, ccache 1683"""
    p.write(TWO_FILES)
    names = ("main", "value")
    p.ninja("cc = clang", *(edge("cc", f"{it}.o", f"../{it}.c", flags="-O2 -flto=thin") for it in names),
            sh("main.o.thinlto.bc value.o.thinlto.bc", "main.o value.o", "clang -O2 -flto=thin -fuse-ld=lld main.o value.o "
               "-Wl,--thinlto-index-only,--thinlto-emit-imports-files"),
            *(sh(f"{it}.native.o", f"{it}.o.thinlto.bc", f"clang -O2 -c -x ir {it}.o -fthinlto-index={it}.o.thinlto.bc "
                 f"-o {it}.native.o") for it in names), edge("link", "app", "main.native.o value.native.o"))
    edit_and_undo(p)


@case()
def parallel_gcc_lto_with_a_thin_archive(p):
    """ccache 623"""
    p.write(TWO_FILES)
    flags = "-O2 -flto -frandom-seed=@OUT@"
    p.ninja(edge("cc", "main.o", "../main.c", flags=flags), edge("cc", "obj/value.o", "../value.c", flags=flags),
            sh("lib/libvalue.a", "obj/value.o", "rm -f lib/libvalue.a && gcc-ar csrDT lib/libvalue.a obj/value.o"),
            edge("link", "app", "main.o lib/libvalue.a", flags="-O2 -flto=4 -flto-partition=max"))
    edit_and_undo(p)


# Archives and links.


@case()
def thin_archive_whose_bytes_stay_the_same(p):
    """rust 64191, adapted: only the member changes"""
    p.write(TWO_FILES)
    p.ninja(edge("cc", "value.o", "../value.c"), sh("inner.a", "value.o", "rm -f inner.a && ar rcsDT inner.a value.o"),
            sh("lib/outer.a", "inner.a", "rm -f lib/outer.a && ar rcsDT lib/outer.a inner.a"),
            edge("link", "app", "../main.c lib/outer.a"))
    edit_and_undo(p)


@case()
def link_of_many_objects_through_a_response_file(p):
    """sccache 2249, adapted"""
    count = 120
    p.write({"main.c": main_c("f0() + f119()", "int f0(void), f119(void);"),
             **{f"a folder/f {it}.c": f"int f{it}(void) {{ return {it}; }}\n" for it in range(count)}})
    p.cmake("-DCMAKE_NINJA_FORCE_RESPONSE_FILE=ON", 'file(GLOB parts "a folder/*.c")', "add_library(parts STATIC ${parts})",
            "add_executable(app main.c)", "target_link_libraries(app parts)")
    p.build(gives=119)
    p.build({"a folder/f 0.c": "int f0(void) { return 1; }\n"}, gives=120)


@case()
def failed_link_removes_the_old_program(p):
    two_files(p, link="-Wl,-Map=app.map")
    p.build(gives=1)
    p.build({"v.h": "int missing(void);\n#define V missing()\n"}, fails=True, prints=r"undefined reference.*")
    p.build(v(1), gives=1)


@case()
def relink_while_the_game_runs(p):
    p.write({**TWO_FILES, "main.c": "#include <stdio.h>\nint value(void);\n"
             'int main(void) { do { printf("%d\\n", value()); fflush(stdout); } while (getchar() != EOF); }\n'})
    p.cmake("", "add_library(value SHARED value.c)", "add_executable(app main.c)", "target_link_libraries(app value)")
    p.build(gives=1)
    with subprocess.Popen([p.root / "build/app"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as game:
        game.stdout.readline()
        p.build(v(2), gives=2)
        p.seen.append(({"the running game": (game.communicate("x")[0], game.returncode)}, ""))


@case(reused=False)
def built_tool_finds_its_library_by_origin(p):
    """bazel 10809 and 14264"""
    p.write({**TWO_FILES, "tool.c": 'int value(void), printf(const char *, ...);\nint main(void) { printf("#define W %d\\n", value()); }\n',
             "main.c": main_c("W", '#include "w.h"')})
    p.cmake("-DCMAKE_BUILD_RPATH_USE_ORIGIN=ON", "add_library(value SHARED value.c)",
            "set_target_properties(value PROPERTIES VERSION 1.2 SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY deep/lib)",
            "add_executable(tool tool.c)", "target_link_libraries(tool value)",
            "add_custom_command(OUTPUT w.h COMMAND tool > w.h DEPENDS tool)", "add_executable(app main.c w.h)",
            "target_include_directories(app PRIVATE ${CMAKE_BINARY_DIR})")
    edit_and_undo(p)


# Coverage and profiles.


@case(unstable=("*.gcno", "*.gcda", "*.o", "*/app", "*.bin", "*/a.out"), ignored=("*.gcov",))
def coverage_after_edits_and_touches(p):
    """gcovr 314 and 863: the notes must match the object, and be newer than the source"""
    p.write(TWO_FILES)
    p.cmake("-DCMAKE_C_FLAGS=--coverage", "add_executable(app main.c value.c)")
    p.probe = "rm -f CMakeFiles/app.dir/*.gcda; ./app && gcov -t CMakeFiles/app.dir/*.o | grep -v Graph"
    p.build()
    p.build(v(2))
    p.sh("sleep 1.1; touch value.c")
    p.build()
    p.build(v(1))


@case(unstable=("*.gcno", "*.gcda"))
def coverage_with_a_profile_folder(p):
    """ccache 674 and 219"""
    flags = "--coverage -fprofile-dir=profiles -fprofile-abs-path -frandom-seed=@OUT@"
    two_files(p, flags=flags, link="--coverage")
    p.probe = "./app 2>/dev/null && find . -name '*.gc*' | sort && rm -r profiles"
    for number in (1, 2, 1):
        p.build(v(number))


@case(unstable=("*.gcno", "*.gcda", "*.o", "*/app", "*.bin", "*/a.out"), stays=False, reused=False)
def link_deletes_stale_counters(p):
    """timescaledb 9391, adapted"""
    p.write(TWO_FILES)
    p.cmake("-DCMAKE_C_FLAGS=--coverage", "add_executable(app main.c value.c)",
            'add_custom_command(TARGET app POST_BUILD COMMAND find . -name "*.gcda" -delete VERBATIM)')
    p.probe = "find . -name '*.gcda'; ./app"
    for number in (1, 2, 3):
        p.build(v(number), gives=number)


@case()
def clang_profile_is_replaced(p):
    p.write({"main.c": "int printf(const char *, ...);\n"
                       'int main(int n, char **a) { for (int i = 0; i < 999; i++) if (n > 1) printf("a"); else if (!i) printf("b"); }\n'})
    train = "clang -O2 -fprofile-instr-generate main.c -o t && ./t {} >/dev/null && llvm-profdata merge default.profraw -o game.profdata && rm t default.profraw"
    p.sh(train.format(""))
    p.ninja("cc = clang", edge("cc", "main.o", "../main.c", flags="-O2 -fprofile-instr-use=../game.profdata"), edge("link", "app", "main.o"))
    p.build(gives="b")
    p.sh(train.format("x"))
    p.build(gives="b", blind=True)


# Precompiled headers and modules.


def precompiled(p, compiler):
    p.write({**v(1), "main.cpp": '#include <cstdio>\nint main() { std::printf("%d\\n", V); }\n', "other.cpp": "int main() { return V - V; }\n"})
    p.cmake(f"-DCMAKE_CXX_COMPILER={compiler} -DCMAKE_CXX_FLAGS=-Werror=invalid-pch", "add_executable(app main.cpp)",
            "target_precompile_headers(app PRIVATE v.h <vector>)", "add_executable(other other.cpp)",
            "target_precompile_headers(other REUSE_FROM app)", languages="CXX")
    edit_and_undo(p)
    p.sh("touch v.h")
    p.build(gives=1)


@case(stays=False, reused=False)
def precompiled_header_reused_gcc(p):
    precompiled(p, "g++")


@case(stays=False, reused=False)
def precompiled_header_reused_clang(p):
    precompiled(p, "clang++")


@case(unstable=("*.pcm",))
def template_in_an_explicit_module(p):
    """ccache 1774"""
    module = "export module m;\nexport template <class T> T twice(T a) {{ return a * {}; }}\n"
    p.write({"m.cppm": module.format(2), "main.cpp": 'import m;\nextern "C" int printf(const char *, ...);\nint main() { printf("%d\\n", twice(5)); }\n'})
    p.ninja("cc = clang++ -std=c++20", sh("m.pcm", "../m.cppm", "clang++ -std=c++20 --precompile ../m.cppm -o m.pcm"),
            sh("m.o", "m.pcm", "clang++ -std=c++20 -c m.pcm -o m.o"),
            sh("main.o", "../main.cpp | m.pcm", "clang++ -std=c++20 -fmodule-file=m=m.pcm -c ../main.cpp -o main.o"),
            edge("link", "app", "main.o m.o"))
    p.build(gives=10)
    p.build({"m.cppm": module.format(3)}, gives=15)


@case(unstable=("*.gcm",), stays=False)
def gcc_module_cache(p):
    module = "export module m;\nexport constexpr int n() {{ return {}; }}\n"
    p.write({"m.cpp": module.format(1), "main.cpp": 'import m;\nextern "C" int printf(const char *, ...);\nint main() { printf("%d\\n", n()); }\n'})
    p.ninja(sh("m.o", "../m.cpp", "g++ -std=c++20 -fmodules-ts -c ../m.cpp"),
            sh("main.o", "../main.cpp | m.o", "g++ -std=c++20 -fmodules-ts -c ../main.cpp"), edge("link", "app", "main.o m.o"))
    for number in (1, 2, 1):
        p.build({"m.cpp": module.format(number)}, gives=number)


@case(ignored=("*/modules/*",), stays=False, reused=False)
def implicit_modules_shared_by_compiles(p):
    count = 6
    p.write({**v(1), "module.modulemap": 'module v { header "v.h" }\n',
             "main.c": main_c(" + ".join(f"f{it}()" for it in range(count)), "".join(f"int f{it}(void);" for it in range(count))),
             **{f"f{it}.c": f'#include "v.h"\nint f{it}(void) {{ return V; }}\n' for it in range(count)}})
    p.cmake("-DCMAKE_C_COMPILER=clang '-DCMAKE_C_FLAGS=-fmodules -fmodules-cache-path=modules'", "file(GLOB all *.c)",
            "add_executable(app ${all})")
    p.build(gives=6)
    p.build(v(20), gives=120)
    p.build(v(300), gives=1800)


# Toolchains and wrappers.


def relocate_gcc(p):
    """A copy of GCC's driver, helpers and libraries outside /usr, as an SDK has."""
    p.sh(f"""set -e; own=$(dirname $(gcc -print-libgcc-file-name)); to={p.outside}/${{own#/usr/}}
        mkdir -p {p.outside}/bin $to; cp -L $(which gcc) {p.outside}/bin/gcc
        cp -a $own/include $own/*.o $own/libgcc*.a $own/libgcc_s.so $own/liblto_plugin.so $own/cc1 $own/collect2 $own/lto-wrapper $to""")


@case()
def compiler_outside_usr(p):
    """icecream 553, adapted"""
    relocate_gcc(p)
    p.write(TWO_FILES)
    p.cmake(f"-DCMAKE_C_COMPILER={p.outside}/bin/gcc -DCMAKE_BUILD_TYPE=Debug", "add_executable(app main.c value.c)")
    p.kiln_args = f"--dir {p.outside}"
    edit_and_undo(p)


@case(stays=False, reused=False)
def compiler_outside_usr_that_is_not_sent(p):
    relocate_gcc(p)
    p.write(TWO_FILES)
    p.cmake(f"-DCMAKE_C_COMPILER={p.outside}/bin/gcc", "add_executable(app main.c value.c)")
    edit_and_undo(p)


@case(stays=False, reused=False)
def cross_sysroot_with_links_and_scripts(p):
    """rules_typescript 277: a library that is a script, and names paths inside the sysroot"""
    cc, sysroot = "clang --target=aarch64-linux-gnu", p.outside / "sysroot"
    p.write({"main.c": "#include <sdk.h>\nint _start(void) { return sdk() + LEVEL; }\n", "sdk.c": "int sdk(void) { return 1; }\n",
             sysroot / "usr/include/sdk.h": "int sdk(void);\n#define LEVEL 1\n", sysroot / "usr/lib/libsdk.so": "GROUP ( /lib/libsdk.so.1 )\n"})
    p.sh(f"mkdir {sysroot}/real && ln -s real {sysroot}/lib && {cc} -fuse-ld=lld -nostdlib -shared -Wl,-soname,libsdk.so.1 sdk.c "
         f"-o {sysroot}/real/libsdk.so.1.0 && ln -s libsdk.so.1.0 {sysroot}/real/libsdk.so.1")
    p.ninja(f"cc = {cc} --sysroot={sysroot}", edge("cc", "main.o", "../main.c", flags="-g"),
            edge("link", "app", "main.o", flags="-fuse-ld=lld -nostdlib -lsdk"))
    p.probe = "llvm-readelf -d app | grep NEEDED"
    p.build()
    p.build({sysroot / "usr/include/sdk.h": "int sdk(void);\n#define LEVEL 2\n"})


@case(reused=False)
def wrapper_script_is_edited(p):
    """ccache 426"""
    wrapper = '#!/bin/sh\nexec "$@" -DEXTRA={}\n'
    p.write({"main.c": main_c("EXTRA", ""), "tools/launch": wrapper.format(1)})
    p.cmake("", "set(CMAKE_C_COMPILER_LAUNCHER ${CMAKE_SOURCE_DIR}/tools/launch)", "add_executable(app main.c)")
    p.build(gives=1)
    p.build({"tools/launch": wrapper.format(2)}, gives=2, blind=True)


@case(stays=False, reused=False)
def assembler_is_replaced_through_b(p):
    assembler = '#!/bin/sh\nexec /usr/bin/as --defsym LEVEL={} "$@"\n'
    p.write({"main.c": main_c("level", 'extern int level; __asm__(".data; level: .long LEVEL; .text");'), "tools/as": assembler.format(1)})
    p.ninja(edge("cc", "main.o", "../main.c", flags="-B../tools"), edge("link", "app", "main.o"))
    p.build(gives=1)
    p.build({"tools/as": assembler.format(2)}, gives=2, blind=True)


@case(stays=False, reused=False)
def ccache_under_the_compilers_name(p):
    """ccache 726, bob-build 25"""
    p.write(TWO_FILES)
    p.env.update(PATH="/usr/lib/ccache:" + p.env["PATH"], CCACHE_DIR=str(p.outside / "ccache"))
    p.cmake("-DCMAKE_BUILD_TYPE=Debug", "add_executable(app main.c value.c)")
    edit_and_undo(p)


@case()
def ccache_under_a_bare_name(p):
    p.sh(f"ln -s /usr/bin/ccache {p.outside}/gcc")
    p.env.update(PATH=f"{p.outside}:{p.env['PATH']}", CCACHE_DIR=str(p.outside / "ccache"))
    two_files(p)
    edit_and_undo(p)


NASM_VALUE = '%include "../v.inc"\nsection .note.GNU-stack\nsection .text\nglobal value\nvalue: mov eax, V\nret\n'


def assembled(p, value):
    p.write({"main.c": main_c(), "value.asm": NASM_VALUE, "v.inc": f"%define V {value}\n"})
    p.ninja(sh("value.o", "../value.asm ../v.inc", "nasm -f elf64 -g ../value.asm -o value.o"), edge("link", "app", "../main.c value.o"))


@case()
def nasm_source(p):
    assembled(p, 1)
    p.build(gives=1)
    p.build({"v.inc": "%define V 2\n"}, gives=2)


@case(stays=False, reused=False)
def nasm_source_with_the_time_zone(p):
    p.env["TZ"] = "UTC-5"
    assembled(p, "(__?TIME_NUM?__ / 10000 - __?UTC_TIME_NUM?__ / 10000 + 24) % 24")
    p.build(gives=5)


@case(stays=False)
def launchers_for_compiles_and_links(p):
    """sccache 550"""
    p.write(TWO_FILES)
    p.env.update(DISTCC_HOSTS="localhost", DISTCC_DIR=str(p.outside / "distcc"), CCACHE_DIR=str(p.outside / "ccache"))
    p.cmake("-DCMAKE_C_COMPILER_LAUNCHER=distcc '-DCMAKE_C_LINKER_LAUNCHER=env;CCACHE_NOHASHDIR=1;ccache'", "add_executable(app main.c value.c)")
    edit_and_undo(p)


@case(stays=False)
def march_native(p):
    """distcc 331. This holds only if the nodes have this machine's processor."""
    two_files(p, flags="-O2 -g -march=native -frecord-gcc-switches",
              more=[sh("macros.txt", "", "clang -march=native -dM -E -x c /dev/null -o macros.txt")])
    edit_and_undo(p)


@case()
def paths_in_debug_information(p):
    """ccache 464"""
    p.write({**TWO_FILES, "main.c": "#include <stdio.h>\nint main(void) { puts(__FILE__); }\n"})
    p.cmake("-DCMAKE_BUILD_TYPE=Debug", "add_executable(app main.c value.c)", "add_executable(plain main.c)",
            "target_compile_options(app PRIVATE -g3 -gz -ffile-prefix-map=${CMAKE_SOURCE_DIR}=game)")
    p.build(gives="game/main.c")
    p.build(v(2), gives="game/main.c")


@case(unstable=("*.o", "*.a", "*/app"))
def mapped_checkout(p):
    """ccache 351. Under --map-path the objects rightly have other paths in them."""
    p.write(TWO_FILES)
    p.kiln_args = "--map-path .::/src"
    p.cmake("-DCMAKE_BUILD_TYPE=Debug", "add_library(value STATIC value.c)", "add_executable(app main.c)",
            "target_link_libraries(app value)")
    p.probe = "ninja -t deps | grep -c ' /src/'; ./app"
    for number in (1, 2, 1):
        p.build(v(number), gives=f"0\n{number}")


# Odd commands.


@case(stays=False, reused=False)
def devices_and_pipes_as_files(p):
    """sccache 594"""
    p.write(TWO_FILES)
    p.ninja(sh("checked", "../value.c", "gcc -Werror -c ../value.c -o /dev/null && touch checked"),
            sh("value.s", "../value.c", "gcc -S ../value.c -o /dev/stdout > value.s"),
            sh("value.i", "../value.c", "gcc -E -x c - -I.. < ../value.c -MD -MF /dev/stderr -MT x > value.i 2> value.dep"),
            sh("app", "../main.c value.s", "gcc -pipe ../main.c value.s -o app"),
            sh("piped.o", "../value.c", "bash -c 'gcc -c ../value.c -include <(echo) -o piped.o'"))
    p.build(gives=1)


@case(reused=False)
def empty_include_folders(p):
    p.write(TWO_FILES)
    p.cmake("", "add_executable(app main.c value.c)",
            "target_compile_options(app PRIVATE -Werror -Wmissing-include-dirs -I${CMAKE_SOURCE_DIR}/empty -I${CMAKE_BINARY_DIR}/gen)")
    p.sh("mkdir empty build/gen")
    p.build(gives=1)


@case(stays=False, reused=False)  # The link leaves the cluster if /opt is not empty.
def unity_lto_and_link_what_you_use(p):
    p.write(TWO_FILES)
    p.cmake("-DCMAKE_C_COMPILER=clang -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld -DCMAKE_UNITY_BUILD=ON -DCMAKE_LINK_WHAT_YOU_USE=ON "
            "-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON", "add_library(value STATIC value.c)", "add_executable(app main.c)",
            "target_link_libraries(app value m)")
    for number in (1, 2):
        p.build(v(number), gives=number, prints=r"Unused direct.*|libm.so.*")


@case(unstable=("*.a",), stays=False, reused=False)
def archive_that_goes_by_dates(p):
    p.write(TWO_FILES)
    p.ninja(edge("cc", "value.o", "../value.c"), sh("lib.a", "value.o", "ar rcsuU lib.a value.o"), edge("link", "app", "../main.c lib.a"))
    for number in (1, 2, 1):
        p.sh("sleep 1.1")
        p.build(v(number), gives=number)


@case(unstable=("*/app",), reused=False)
def incremental_link(p):
    two_files(p, flags="-fno-pie", link="-no-pie -fuse-ld=gold -fno-use-linker-plugin -Wl,--incremental,-z,norelro,--build-id=none")
    for number in (1, 2, 3, 1):
        p.build(v(number), gives=number)


def differences(wanted, got):
    names = [it for it in sorted(wanted.keys() | got.keys()) if wanted.get(it) != got.get(it)]
    names.sort(key=lambda it: it not in ("exit code", "probe", "printed"))
    shown = [f"{it}: Ninja {str(wanted.get(it))[:200]}, Kiln {str(got.get(it))[:200]}" for it in names[:4]]
    return "; ".join(shown + [f"and {len(names) - 4} more"] * (len(names) > 4))


def verdict(name):
    """Gives nothing if the case holds, and otherwise why not."""
    function, unstable, ignored, stays, reused = CASES[name]
    top, runs = Path(tempfile.mkdtemp(prefix="kiln-case-")).resolve(), []
    try:
        for by_kiln in (False, True):
            runs.append(Project(top, by_kiln, unstable, ignored, stays))
            function(runs[-1])
            if reused:
                runs[-1].build_afresh()
        failure = "; ".join(dict.fromkeys(runs[-1].slips))
    except (Trouble, Broken, subprocess.TimeoutExpired) as error:
        failure = f"{'build %d: ' % (len(runs[-1].seen) + 1) if by_kiln else 'could not try: '}{error}"
    finally:
        for folder in (top, f"{top}-sdk"):
            shutil.rmtree(folder, ignore_errors=True)
    for number, ((wanted, _), (got, said)) in enumerate(zip(runs[0].seen, runs[1].seen if runs[1:] else ()), 1):
        if wanted != got:
            return f"build {number}: {differences(wanted, got)}\n    Kiln said: {said[-500:]!r}"
    return failure


def needs_only_gcc(name):
    function = CASES[name][0]
    return not OTHER_TOOLS.search(inspect.getsource(function).replace(function.__doc__ or "", ""))


def main(names):
    if names == ["--gcc"]:
        names = list(filter(needs_only_gcc, CASES))
    unknown = [it for it in names if it not in CASES]
    if unknown:
        raise Trouble(f"no such case: {', '.join(unknown)}")
    held = 0
    with concurrent.futures.ThreadPoolExecutor(AT_ONCE) as pool:
        for name, failure in zip(names, pool.map(verdict, names)):
            print(f"{name}: " + (f"FAILS, {failure}" if failure else "holds"), flush=True)
            held += not failure
    print(f"{held} of {len(names)} hold")
    return int(held != len(names))


def kiln(*args):
    done = subprocess.run([KILN, *args], env=ENV, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=FIRST_TIMEOUT_S)
    if done.returncode:
        raise Trouble(f"kiln {' '.join(args)} failed: {done.stderr[-400:]}")


if __name__ == "__main__":
    if len(sys.argv) < 2 or "--list" in sys.argv:
        print("\n".join(CASES) if "--list" in sys.argv else __doc__)
        sys.exit(0 if "--list" in sys.argv else 2)
    KILN = os.path.abspath(shutil.which(sys.argv[1]) or sys.argv[1])
    home, is_own = tempfile.mkdtemp(prefix="kiln-cases-"), "KILN_CLUSTER" not in os.environ
    ENV = {"PATH": "/usr/local/bin:/usr/bin:/bin", "LANG": "C.UTF-8", "HOME": f"{home}/home", "KILN_CLUSTER": f"{home}/cluster"}
    ENV.update({name: value for name, value in os.environ.items() if name.startswith("KILN_")})
    # `cargo xtask test` installs Ninja there.
    ENV["PATH"] += f":{Path(__file__).resolve().parent.parent}/target/tools/generators/bin"
    os.mkdir(ENV["HOME"])
    os.umask(0o022)
    try:
        if is_own:
            kiln("cluster", "up", "--native", "--nodes", "1", "--slots", "6", "--memory", "16GiB", "--disk-budget", "12GiB")
        code = main(sys.argv[2:] or list(CASES))
    except Trouble as error:
        print(f"could not try: {error}")
        code = 2
    finally:
        if is_own:
            subprocess.run([KILN, "cluster", "down"], env=ENV, capture_output=True)
        shutil.rmtree(home, ignore_errors=True)
    sys.exit(code)
