#!/usr/bin/env python3
"""Shows that the simulation can find losses: takes out one rule at a time, and looks for a seed that fails.

    testing/store-sim/without_fixes.py [--seeds N] [--threads N] [NAME...]

The switches are written into a copy of the sources, which is built under another name and version.
"""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target/without-fixes"
PROGRAM = "store-sim-without-fixes"

# A file under `crates`, some text that it has once, and what replaces that. `@` is the text itself,
# and `OFF` is true when the rule is out.
Edit = tuple[str, str, str]

HEARSAY_COUNTS: list[Edit] = [
    ("catalog/src/apply.rs", "entry.add_hearsay(node)", "if OFF { entry.add_sound(node) } else { @ }"),
    ("catalog/src/holders.rs", "last >= number", "@ && !OFF"),
]

# Most are named after their files in `journal/bugs`.
RULES: dict[str, list[Edit]] = {
    "k1-stalled-commit": [("catalog/src/state.rs", "epoch >= self.oldest_open_epoch", "@ || OFF")],
    "loan-outlives-its-job": [
        ("store/src/leading/compact.rs", "outwait_holds(pause).await?;\n        if may_prune", "@ && !OFF")
    ],
    "suspect-paused-writer-names-broken-tree": [("store/src/persist.rs", "!is_live().await", "!OFF && @")],
    "suspect-phantom-holder": HEARSAY_COUNTS,
    "store-stale-refusal-deletes-reused": [
        *HEARSAY_COUNTS,
        (
            "store/src/adopt.rs",
            "self.ask_to_vouch(&found).await;",
            "if OFF { _ = self.cluster.hold_hinted(found.iter().map(|it| it.0).collect()).await } else { @ }",
        ),
    ],
    "old-disk-prunes-a-pinned-upload": [("catalog/src/apply.rs", "if are_all", "@ || OFF")],
    "compactor-trusts-an-overpruned-copy": [("store/src/prune.rs", "copy.dropped().is_subset(dropped)", "(@ || OFF)")],
    "overpruned-copy-counts-for-a-result": [("store/src/confirm_copies.rs", "facts.dropped.is_empty()", "@ || OFF")],
    "late-report-names-deleted-pack": [("catalog/src/apply.rs", "!self.is_open(held)", "@ && !OFF")],
    "pin-of-an-object-without-a-name": [("store/src/pin.rs", "held.missing.is_empty()", "@ || OFF")],
    "a repeated advance shortens no pin": [("catalog/src/apply.rs", "from_ms == self.clock_ms", "@ || OFF")],
    "a late unpin ends no newer pin": [
        ("catalog/src/apply.rs", "self.unpin(handle, user, seen_version", "@ | if OFF { u64::MAX } else { 0 }")
    ],
    "a hold rescues": [
        ("catalog/src/pruning.rs", "let rescued = self.condemned", "if OFF { return is_there } @"),
    ],
    "a pack is fsynced": [("disk/src/segment.rs", "self.segment.file.sync_data()", "if OFF { Ok(()) } else { @ }")],
    "a segment's folder is fsynced": [("disk/src/segment.rs", "File::open(folder)?.sync_all()?;", "if !OFF { @ }")],
}


def replace(path: Path, old: str, new: str) -> None:
    text = path.read_text()
    if text.count(old) != 1:
        sys.exit(f"{path} no longer has `{old}` once; update {__file__}")
    path.write_text(text.replace(old, new.replace("@", old)))


def build() -> Path:
    shutil.rmtree(COPY, ignore_errors=True)
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        (COPY / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(ROOT / name, COPY / name, follow_symlinks=False)
    replace(COPY / "Cargo.toml", '[workspace.package]\nversion = "', "@8")
    binary = f'[[bin]]\nname = "{PROGRAM}"\npath = "src/main.rs"\n@'
    replace(COPY / "testing/store-sim/Cargo.toml", "[lints]", binary)
    for rule, edits in RULES.items():
        is_off = f'std::env::var("KILN_WITHOUT").is_ok_and(|it| it == "{rule}")'
        for name, old, new in edits:
            replace(COPY / "crates" / name, old, new.replace("OFF", is_off))
    command = ["cargo", "build", "--quiet", "--workspace", "--bin", PROGRAM, "--target-dir", str(ROOT / "target")]
    subprocess.run(command, cwd=COPY, check=True)
    return ROOT / "target/debug" / PROGRAM


def is_missed(program: Path, rule: str, seed_count: int) -> bool:
    def failure(seed: int, without: str) -> str:
        environment = {**os.environ, "KILN_WITHOUT": without}
        run = subprocess.run([program, f"--seed={seed}"], env=environment, capture_output=True, text=True, check=False)
        return run.stderr.strip()

    for seed in range(seed_count):
        if (found := failure(seed, rule)) and not failure(seed, ""):
            print(f"{rule}: {found}", flush=True)
            return False
    print(f"{rule}: NOT FOUND in {seed_count} seeds", flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000, help="how many to try for each rule")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="how many rules to try at once")
    parser.add_argument("names", nargs="*", default=[""], help="parts of the rules' names")
    args = parser.parse_args()
    program, rules = build(), [rule for rule in RULES if any(name in rule for name in args.names)]
    with ThreadPoolExecutor(args.threads) as pool:
        sys.exit(sum(pool.map(lambda rule: is_missed(program, rule, args.seeds), rules)))


if __name__ == "__main__":
    main()
