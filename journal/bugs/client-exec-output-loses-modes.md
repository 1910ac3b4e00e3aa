# `kiln exec -o` made a private file world-readable, and a script not executable

**Found** independently, at bdb6977.

**How it showed.** An edit in place took a file from mode 600 to 644, and a mounted script from 755 to 644.

**Cause.** A new file was renamed over the old one, and nothing was carried over.

**Fix.** What replaces a file or an empty folder gets its mode, its ACL and, where that is allowed, its owner and group, in `get` and `run`
too. A changed file that goes to another folder gets the mode of the mounted original, as with `cp`. Staging folders are private. The
`files` handle still has no executable bit for a file that was mounted on its own, since a blob has none.

**Test.** `exec_and_get_keep_the_modes_of_files` in `crates/cli/tests/cluster/local_disk.rs`. It was seen to fail without the fix. The
script and its control now hold.
