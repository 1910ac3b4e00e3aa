# A program that checks the type of `/proc` takes it for unmounted

**Found** independently, at f6924c37.

**How it showed.** `kiln exec --image IMAGE systemd-tmpfiles --root /tmp --create` says that `/proc/` is not mounted, and exits with 1. With the same image, it succeeds on 91f6ce3.

**Cause.** `/proc` is now served by `crates/native/src/view/proc.rs`, so `stat -fc %T /proc` gives `fuseblk` where it gave `proc`.

**What held.** Python's `multiprocessing` by all three start methods; gcc's address, leak and thread sanitizers; `ps`, `top`, `pgrep`, `free` and `nproc`; and `/dev/fd`.

**Fix.** Process 1 answers `statfs` and `fstatfs` for `/proc` itself. That became safe once [signals no longer failed its answers](signal-fails-a-rename.md).

**Test.** `proc_has_the_type_of_proc`.

**Cost.** Each of those calls makes a round trip to process 1.
