#!/usr/bin/env python3
"""Has a build of Kiln back up a small cluster with some of everything in it, and packs the backup up.

Usage: make_backup.py KILN

It writes FORMAT-backup.tar.xz beside this script, which crates/cli/tests/cluster/team/backup.rs restores.
"""

from typing import Any

from make_cluster import Recording, main


def record(recording: Recording) -> dict[str, Any]:
    facts = recording.fill("ada")
    (recording.root / "large").write_text("".join(f"line {it}\n" for it in range(20_000)))
    facts["large"] = recording.kiln("put", "large")["handle"]
    module = recording.kiln("put", "tasks.wasm", "--label", "tasks")["handle"]
    recording.kiln("pin", facts["large"], "--label", "large")
    report = [module, "report", facts["tree"], '["d"]', "false", "--no-fetch"]
    recording.kiln("run", *report, "--name=release", "--tag=cl=1", "--public", user="users/ada")
    for job in "ada:release", facts["finished"], facts["failed"]:
        recording.kiln("pin", job)
    recording.kiln("fair-share", "ada", "--weight=3", "--priority=1")
    recording.kiln("limit", "bake", "4")
    recording.kiln("cluster", "backup", "-o", "backup")
    return facts


if __name__ == "__main__":
    main(__doc__, "tasks.rs", record, "backup", only="backup")
