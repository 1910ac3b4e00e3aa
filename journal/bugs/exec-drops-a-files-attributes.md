# Editing or moving a file dropped its extended attributes

**Found** by independent testing of users' files.

**How it showed.** After `kiln exec -o` appended to a file, or renamed it or its folder, its `user.*` attributes were gone.

**Cause.** A result holds copies, and the writer carried over only permissions and owners.

**Fix.** A file that replaces another takes its attributes, in all commands. For a move, `exec` finds the old path by its bytes and its name, and refuses if it cannot (`files/write/merge/tags.rs`).
A `kiln ninja` step that removes something with attributes runs on this machine.

**Tests.** `what_a_program_edits_or_moves_keeps_its_attributes`, and the same for a step.

**Cost.** Such steps do not use the cluster. A file that a program replaced keeps attributes that it would lose locally.

## Still open

A program sees no attributes, and those that it sets are dropped: `a_program_can_copy_an_attribute`. That needs a table for them in each direction, as modes have, which was not built.
