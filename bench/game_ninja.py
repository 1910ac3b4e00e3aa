"""Writes the build of examples/game as a ninja file, to be run on local files without Kiln."""

import json
import re
import shlex
from pathlib import Path

LINK_FLAGS = """-L/usr/lib/wasm32-wasip1 /usr/lib/wasm32-wasip1/crt1-command.o -lc++ -lc++abi -lc
    -lwasi-emulated-signal -lwasi-emulated-process-clocks
    /usr/lib/wasm32-unknown-wasip1/libclang_rt.builtins.a -z stack-size=8388608""".split()
RULES = """
rule run
  command = $line
  restat = 1
rule compile
  command = $line
  depfile = $out.d
  deps = gcc
"""


class Graph:
    """`tools` has run-wasi, llvm.cwasm and cook.cwasm. If `native` is a command, it replaces the Wasm clang."""

    def __init__(self, checkout, tools, native=None):
        self.checkout, self.tools, self.native = checkout, tools, native
        self.usr, self.lines = checkout / "clang/usr", [RULES]

    def edge(self, rule, output, inputs, line):
        paths = [re.sub("([$ :])", r"$\1", str(path)) for path in [output, *inputs]]
        self.lines.append(f"build {paths[0]}: {rule} {' '.join(paths[1:])}\n  line = {line.replace('$', '$$')}\n")
        return output

    def wasi(self, tool, mounts, args):
        folders = [f"{path}::{guest_path}" for guest_path, path in mounts.items()]
        return shlex.join(map(str, [self.tools / "run-wasi", tool, *folders, "--", *args]))

    def compile(self, name, command):
        sources, output = self.checkout / "programs" / name, name + command["output"]
        if self.native:
            args = [re.sub("^(-I)?/src", rf"\g<1>{sources}", word) for word in command["arguments"][1:-1]]
            target = ["--target=wasm32-wasip1", f"--sysroot={self.usr}", f"-resource-dir={self.usr}"]
            line = shlex.join([*self.native, *target, *args, output, "-MMD", "-MF", output + ".d"])
        else:
            args = ["command", *command["arguments"], "-MMD", "-MF", command["output"] + ".d", "-MT", output]
            line = self.wasi(self.tools / "llvm.cwasm", {"/usr": self.usr, "/src": sources, "/obj": f"{name}/obj"}, args)
            line += f" && sed -i 's| /src/| {sources}/|g; s| /usr/| {self.usr}/|g' {output}.d"
        return self.edge("compile", output, [sources / command["file"].removeprefix("/src/")], line)

    def program(self, name, folder):
        commands = json.loads((self.checkout / "programs" / name / "compile_commands.json").read_text())
        objects = [self.compile(name, command) for command in commands]
        (folder / f"{name}.objects").write_text("\n".join(objects))
        args = [f"@{name}.objects", "-o", f"{name}.wasm"]
        if self.native:
            line = shlex.join(["wasm-ld-22", *args, *(flag.replace("/usr", str(self.usr)) for flag in LINK_FLAGS)])
        else:
            line = self.wasi(self.tools / "llvm.cwasm", {"/usr": self.usr, "/": "."}, ["command", "wasm-ld", *args, *LINK_FLAGS])
        return self.edge("run", f"{name}.wasm", objects, line)

    def assets(self, kind, endings):
        sources = self.checkout / "assets" / kind
        return sources, [path.relative_to(sources) for path in sorted(sources.rglob("*")) if path.suffix in endings]

    def textures(self):
        sources, names = self.assets("textures", [".png"])
        for name in names:
            args = ["cook", f"/src/{name}", f"/textures/{name}.dds"]
            line = self.wasi(self.tools / "cook.cwasm", {"/src": sources, "/": "."}, args)
            yield self.edge("run", f"textures/{name}.dds", [sources / name], line)

    def convert(self, wasm, kind, endings, result, flags):
        tool = self.edge("run", wasm + ".cwasm", [wasm], f"{self.tools}/run-wasi compile {wasm} {wasm}.cwasm")
        sources, names = self.assets(kind, endings)
        for name in names:
            args = [Path(wasm).stem, "-o", f"/{kind}/{name}.{result}", *flags.split(), f"/src/{name}"]
            log = f"{kind}/{name}.log"
            line = f"{self.wasi(tool, {'/src': sources, '/': '.'}, args)} > {shlex.quote(log)} 2>&1 || true"
            yield self.edge("run", log, [tool, sources / name], line)

    def write(self, folder):
        glslang, gltfpack, _ = (self.program(name, folder) for name in ("glslang", "gltfpack", "scummvm"))
        shader_flags = "-V --auto-map-bindings --auto-map-locations"
        cooked = [
            *self.convert(glslang, "shaders", [".vert", ".frag", ".comp"], "spv", shader_flags),
            *self.convert(gltfpack, "meshes", [".gltf", ".glb", ".obj"], "glb", "-cc -i"),
            *self.textures(),
        ]
        self.edge("run", "assets.tar", cooked, f"tar cf assets.tar meshes shaders textures -C {self.checkout}/assets data")
        (folder / "build.ninja").write_text("".join(self.lines))
