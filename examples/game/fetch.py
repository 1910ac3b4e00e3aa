#!/usr/bin/env python3
"""Lays out what a studio would have checked out: a compiler, sources and assets.

    FOLDER/clang/     llvm.wasm, and the headers and libraries in usr/
    FOLDER/programs/  scummvm/, glslang/ and gltfpack/, each with a compile_commands.json and a native_commands.json
    FOLDER/assets/    textures/, shaders/, meshes/, and the game's own data/
"""

import argparse
import json
import os
import re
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from packages import PACKAGES, download, run, unpack

HERE = Path(__file__).resolve().parent
SMALL_PACKAGES = ["clang", "meshoptimizer", "models"]
FLAGS = "-O2 -w -fno-exceptions -D_WASI_EMULATED_SIGNAL -D_WASI_EMULATED_PROCESS_CLOCKS -I/src/wasi".split()
# ScummVM's `configure` would use any of these that it found on this machine.
OPTIONAL = """zlib png jpeg gif freetype2 fribidi libcurl sdlnet cloud readline ogg vorbis tremor flac mad faad
    mpeg2 a52 theoradec alsa sndio seq-midi timidity fluidsynth fluidlite tts gtk discord libunity taskbar
    system-dialogs nasm sparkle updates debug""".split()


def describe(folder, flags, files):
    """Writes the commands that compile a program for WASI and for Linux, in a build that sees `folder` at /src."""
    shutil.copytree(HERE / "wasi", folder / "wasi")
    write_commands(folder / "compile_commands.json", "/", ["clang++", *FLAGS, *flags], files)
    # With relative paths, a build in any other folder gives the same bytes.
    relative = [flag.replace("-I/src", "-I.") for flag in flags]
    write_commands(folder / "native_commands.json", "/src", ["g++", "-O2", "-w", *relative], files)


def write_commands(path: Path, directory: str, compiler: list[str], files: list[str]) -> None:
    commands = []
    for file in sorted(files):
        source, output = f"/src/{file}".removeprefix(f"{directory}/"), f"/obj/{Path(file).with_suffix('.o')}"
        arguments = [*compiler, "-c", source, "-o", output]
        commands.append(json.dumps({"directory": directory, "file": source, "output": output, "arguments": arguments}))
    path.write_text("[\n" + ",\n".join(commands) + "\n]\n")


def matching(folder, *patterns):
    return [str(path.relative_to(folder)) for pattern in patterns for path in folder.glob(pattern)]


def copy(source, pattern, folder):
    for name in matching(source, pattern):
        if not (source / name).is_symlink():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source / name, folder / name)


def clang(package, out):
    (out / "clang/usr").mkdir(parents=True)
    (package / "gen/llvm.core.wasm").rename(out / "clang/llvm.wasm")
    run("tar", "--extract", "--no-same-owner", "--file", package / "gen/llvm-resources.tar", cwd=out / "clang/usr")


def scummvm(package, out):
    """Its own `configure` and Makefile say which files there are, and generate some headers."""
    disabled = [f"--disable-{name}" for name in OPTIONAL]
    run("./configure", "--backend=null", "--enable-all-engines", *disabled, cwd=package, env={"PATH": os.environ["PATH"]})
    commands = run("make", "--dry-run", "LD=true", "scummvm", cwd=package)
    files = re.findall(r" -c (\S+\.cpp)", commands)
    engines = sorted(set(re.findall(r"-DENABLE_\S+", commands)))
    native = re.sub(r"#define (USE_LINUXCD|USE_DETECTLANG|USE_TEXT_CONSOLE_FOR_DEBUGGER)\n", "", (package / "config.h").read_text())
    # `configure` measured this machine. WebAssembly's `long` and pointers have 32 bits.
    wasm = native.replace("signed long ", "signed long long ").replace("#define HAVE_AMD64\n", "")
    wasm = re.sub(r"typedef u?int64 (u?)intptr;", r"typedef \1int32 \1intptr;", wasm)
    config = f"#ifdef __wasm__\n{wasm}#else\n{native}#endif\n"
    # One file calls this although zlib is turned off.
    config += "#pragma once\nnamespace Common { inline bool inflateZlibHeaderless(...) { return false; } }\n"
    (package / "config.h").write_text(config)
    folder = out / "programs/scummvm"
    folder.mkdir()
    for name in "config.h audio backends base common engines graphics gui image math video".split():
        (package / name).rename(folder / name)
    flags = "-std=c++11 -fno-operator-names -DHAVE_CONFIG_H -DPOSIX -DUSE_NULL_DRIVER -DRELEASE_BUILD -I/src -I/src/engines"
    describe(folder, flags.split() + engines, files)


def glslang(package, out):
    for kind in ("vert", "frag", "comp", "h"):
        copy(package / "Test", f"*.{kind}", out / "assets/shaders")
    shutil.rmtree(package / "Test")
    run("python3", "build_info.py", ".", "-i", "build_info.h.tmpl", "-o", "glslang/build_info.h", cwd=package)
    header = "glslang/glsl_intrinsic_header.h"
    run("python3", "gen_extension_headers.py", "-i", "glslang/ExtensionHeaders", "-o", header, cwd=package)
    folders = ["glslang/MachineIndependent/**", "glslang/GenericCodeGen", "glslang/HLSL", "glslang/OSDependent/Unix"]
    files = matching(package, *(f"{folder}/*.cpp" for folder in [*folders, "OGLCompilersDLL", "SPIRV"]))
    files += ["StandAlone/StandAlone.cpp", "StandAlone/ResourceLimits.cpp"]
    describe(package, "-std=c++11 -DENABLE_HLSL -DENABLE_OPT=0 -I/src".split(), files)
    package.rename(out / "programs/glslang")


def meshoptimizer(package, out):
    files = matching(package, "src/*.cpp", "gltf/*.cpp", "tools/meshloader.cpp")
    # These are for the build that runs in a browser. Without them, gltfpack is an ordinary command.
    files.remove("gltf/wasistubs.cpp")
    describe(package, [], files)
    package.rename(out / "programs/gltfpack")


def wesnoth(package, out):
    copy(package / "usr/share/games/wesnoth/1.16", "**/*.png", out / "assets/textures")


def models(package, out):
    for name in ("glTF2", "OBJ"):
        shutil.move(package / "usr/share/assimp/models" / name, out / "assets/meshes" / name)


def sky(package, out):
    shutil.move(package / "usr/share/scummvm/beneath-a-steel-sky", out / "assets/data")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="nothing is done if it exists")
    parser.add_argument("--small", action="store_true", help="only gltfpack, the meshes and their textures")
    args = parser.parse_args()
    if args.folder.exists():
        return
    names = SMALL_PACKAGES if args.small else list(PACKAGES)
    for name in names:
        download(name)
    args.folder.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.folder.resolve().parent) as scratch:
        out = Path(scratch, "out")
        for name in ("programs", "assets/meshes"):
            (out / name).mkdir(parents=True)

        def lay_out(name):
            unpack(name, Path(scratch, name))
            globals()[name](Path(scratch, name), out)

        with ThreadPoolExecutor() as pool:
            list(pool.map(lay_out, names))
        if args.small:
            copy(out / "assets/meshes/glTF2", "**/*.png", out / "assets/textures")
        out.rename(args.folder)


if __name__ == "__main__":
    main()
