# Any account on a node's machine could read the files that it stored

**Found** by independent testing of the operators' tools.

**How it showed.** After `kiln cluster up` and `put` of a file of mode 600, another account read it in a pack.

**Cause.** A node's folder took the umask.

**Fix.** A node that starts closes its folder, if everybody may use that. An older folder is closed too.

**Cost.** A backup that runs as another user needs a group, and a mode of 750.

**Test.** `a_folder_that_everybody_may_read_is_closed` in `crates/node/src/process/data_dir.rs`.
