# A program that checks the type of `/proc` takes it for unmounted

**Found** independently, at f6924c37.

**How it showed.** `kiln exec --image IMAGE systemd-tmpfiles --root /tmp --create` says that `/proc/` is not mounted, and exits with 1. With the same image, it succeeds on 91f6ce3.

**Cause.** `/proc` is now served by `crates/native/src/view/proc.rs`, so `stat -fc %T /proc` gives `fuseblk` where it gave `proc`.

**What held.** Python's `multiprocessing` by all three start methods; gcc's address, leak and thread sanitizers; `ps`, `top`, `pgrep`, `free` and `nproc`; and `/dev/fd`.

## Still open

All of it. `proc_has_the_wrong_type` in `crates/native/tests/native/open.rs` shows it.
