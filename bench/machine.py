"""The nodes that one machine has of a running cluster."""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cluster", type=Path, required=True, help="the cluster's folder")
    parser.add_argument("--data", type=Path, help="the folder that `farm.sh start` was given on this machine")
    parser.add_argument("--kiln", default=Path(__file__).resolve().parent.parent / "target/release/kiln")


def kiln(args: argparse.Namespace, *words: str) -> Any:
    command = [args.kiln, *words, "--json", "--cluster", args.cluster]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)


def pids(args: argparse.Namespace) -> dict[str, int]:
    """The process of each node that runs here, by its name."""
    if args.data:
        found = {it.parent.name: int(it.read_text()) for it in sorted(args.data.glob("*/pid"))}
    else:
        found = {it["name"]: it["pid"] for it in json.loads((args.cluster / "cluster.json").read_text())["nodes"]}
    return {name: pid for name, pid in found.items() if runs_node(pid, name)}


def runs_node(pid: int, name: str) -> bool:
    try:
        return f"/{name}/node.toml" in Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return False
