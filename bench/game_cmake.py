#!/usr/bin/env python3
"""Makes a CMake project of a program that examples/game/fetch.py has laid out.

    game_cmake.py FOLDER/programs/scummvm
"""

import json
import sys
from pathlib import Path


def main(folder: Path) -> None:
    commands = json.loads((folder / "native_commands.json").read_text())
    arguments = commands[0]["arguments"]
    flags = (flag.replace("-I.", "-I${CMAKE_SOURCE_DIR}") for flag in arguments[1 : arguments.index("-c")])
    lines = ["cmake_minimum_required(VERSION 3.20)", f"project({folder.name} CXX)", f"add_compile_options({' '.join(flags)})"]
    lines += [f"add_executable({folder.name}", *(command["file"] for command in commands), ")\n"]
    (folder / "CMakeLists.txt").write_text("\n".join(lines))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve()) if len(sys.argv) == 2 else sys.exit(__doc__)
