# `kiln exec -o` replaced a file behind a mounted symlink

**Found** by independent testing of how results are written, at de893528.

**How it showed.** An append through `game/CHANGES -> ../CHANGES` left only the new line.

**Cause.** The link dangled in the sandbox, and any file outside the mounts could be replaced.

**Fix.** It refuses to replace a file to which a symlink of an in-place mount leads. See [the design](../one-writer.md).

**Test.** `exec_replaces_no_file_that_a_mounted_symlink_leads_to` in `crates/cli/tests/cluster/ninja/replacing.rs`.

**Cost.** A walk of those mounts, if a file outside them is replaced.
