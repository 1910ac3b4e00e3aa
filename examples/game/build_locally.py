#!/usr/bin/env python3
"""Builds one of the programs that fetch.py lays out with this machine's g++, to compare with Kiln's build."""

import argparse
import json
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from packages import run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", type=Path, help="a folder that has a native_commands.json")
    parser.add_argument("program", type=Path, help="where to write the program")
    args = parser.parse_args()
    os.environ["SOURCE_DATE_EPOCH"] = "0"
    commands = [it["arguments"] for it in json.loads((args.sources / "native_commands.json").read_text())]
    with tempfile.TemporaryDirectory() as build, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:

        def compile_one(arguments: list[str]) -> str:
            output = arguments[-1].lstrip("/")
            Path(build, output).parent.mkdir(parents=True, exist_ok=True)
            run(*arguments[:-1], Path(build, output), cwd=args.sources)
            return output

        run("g++", *pool.map(compile_one, commands), "-o", args.program.resolve(), cwd=build)


if __name__ == "__main__":
    main()
