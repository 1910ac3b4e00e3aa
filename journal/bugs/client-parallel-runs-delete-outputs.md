# Two `kiln run`s at once deleted each other's outputs, and one still exited 0

**Found** independently, at bdb6977.

**How it showed.** Two equal runs into a new folder left up to 724 of 1,000 files missing.

**Cause.** Nothing locked the folder. Each run applied a plan that it had made before its download, and removed whatever was in the way by
then.

**Fix.** `get`, `run` and `exec` now share one writer, `files/write/`. It downloads into a staging folder, and then renames relative
to open folders. A run holds a lock file, `.kiln-get-lock`, from its comparison to its last move, and `exec` holds it for its moves. A `get`
is one rename, and needs none. It costs concurrency: runs that share a folder download one at a time, and one that is suspended makes the
others wait. That was not measured. Two machines are kept apart only if their file server passes locks on.

**Test.** `two_runs_at_once_leave_the_outputs_of_one_of_them` in `crates/store/tests/store/local_disk.rs`. It was seen to fail without the
fix. The script and its control now hold.
